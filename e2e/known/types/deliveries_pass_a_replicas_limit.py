#!/usr/bin/env python3
"""A group reads a backlog while a replica is at its memory limit. The cap on pending entries heeds only the active's limit.

The control makes the small node the active.
"""

import sys
import time

import full
import rig

LIMIT_MIB, SLACK_MIB = 64, 32 + 16

addrs = rig.hosts(3)
nodes = [rig.serve(f"n{i}", addr, "--memory-limit", f"{LIMIT_MIB}MiB" if i == 2 else "1GiB") for i, addr in enumerate(addrs)]
rig.must(addrs, "init", "--partitions", 1)
rig.need(rig.settled(addrs), "the cluster did not form")
active = 2 if "--control" in sys.argv else 0
rig.must(addrs, "move", 0, f"n{active}")
conn = rig.Conn(addrs[active], 60)
conn("XGROUP", "CREATE", "jobs", "workers", 0, "MKSTREAM")
full.fill(conn, lambda i: ("XADD", "jobs", "*", "job", i))
before, given = full.used_mib(addrs[2]), 0
while isinstance(
    reply := full.batch(conn, [("XREADGROUP", "GROUP", "workers", "worker-1", "COUNT", 1000, "STREAMS", "jobs", ">")])[0], list
):
    given += len(reply[0][1])
    time.sleep(0.01)
time.sleep(2)
after = full.used_mib(addrs[2])
rig.finish(
    after > LIMIT_MIB + SLACK_MIB,
    f"{given} deliveries took n2 from {before} to {after} MiB, with a limit of {LIMIT_MIB}; the last read got {reply}",
)
