#!/usr/bin/env python3
"""One node has limited a user, which still writes that node's key in a transaction whose home is elsewhere."""

import differing
import rig

differing.start("app data app-pw")
differing.reload("n0", "app data app-pw prefix=other:")
keys = {rig.active(differing.addrs, p): rig.key_of(p, 16) for p in range(16)}
app = differing.login("app")
rig.need("NOPERM" in str(app.ask("GET", keys[0])), "n0 does not refuse the user")
app.ask("MSETNX", keys[1], 1, keys[0], 1)
value = differing.login("ops")("GET", keys[0])
rig.finish(value, f"GET got NOPERM, and after MSETNX the key is {value}")
