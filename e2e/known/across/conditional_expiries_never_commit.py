#!/usr/bin/env python3
"""With no fault, one client's transaction extends 20,000 sessions by EXPIRE GT, and is refused."""

import random
import time

import rig

KEYS = 20000
addrs = rig.hosts(3)
rig.cluster(addrs)
conn = rig.Conn(rig.gateway(addrs)[0], 30)
for _ in range(3):
    conn.load(("SET", f"session{i}", 1, "PX", random.randint(1, 120000)) for i in range(KEYS))
    conn("MULTI")
    conn.load(("EXPIRE", f"session{i}", 60, "GT") for i in range(KEYS))
    began, reply = time.time(), conn.ask("EXEC")
    if isinstance(reply, rig.Refused):
        rig.finish(True, f"after {time.time() - began:.1f} s it got {reply}")
rig.finish(False, "all three were committed")
