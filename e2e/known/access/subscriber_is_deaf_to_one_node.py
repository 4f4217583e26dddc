#!/usr/bin/env python3
"""A user is removed at one node of three. Its subscriber at a gateway stays open, and hears nothing from that node."""

import differing
import rig

differing.start("app data app-pw")
ops, app = differing.login("ops"), differing.login("app")
app("PSUBSCRIBE", "seat:*")
differing.reload("n1", "")
for i in range(30):
    ops("PUBLISH", f"seat:{i}", 1)
app.sock.settimeout(70)
pushed = b""
try:
    while more := app.sock.recv(1 << 16):
        pushed += more
except TimeoutError:
    heard = pushed.count(b"pmessage")
    rig.finish(heard < 30, f"it heard {heard} of 30 messages, and is open after 70 s")
rig.finish(False, "it was closed")
