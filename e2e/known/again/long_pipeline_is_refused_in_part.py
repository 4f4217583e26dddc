#!/usr/bin/env python3
"""On an idle, healthy cluster, part of one client's pipeline of ordinary writes is refused. --control sends 20 at a time."""

import sys

import rig

addrs = rig.hosts(3)
rig.cluster(addrs)
conn = rig.Conn(rig.gateway(addrs)[0], 60)
conn("SELECT", 1)
conn("ZADD", "scores", *[x for i in range(4000) for x in (i, f"member{i}")])
conn("ZADD", "bonus", 1, "member1")
conn.load([("GET", "warm")] * 100)  # a connection that has been in use may have 1,024 commands under way
replies, step = [], 20 if "--control" in sys.argv else 1000
for _ in range(1000 // step):
    conn.send(*[("ZUNIONSTORE", "out", 2, "scores", "bonus")] * step)
    replies += [conn.read() for _ in range(step)]
refused = [i for i, reply in enumerate(replies) if isinstance(reply, rig.Refused)]
rig.finish(
    refused, f"{len(refused)} of 1,000 were refused" + (f", from {refused[0]} to {refused[-1]}: {replies[refused[0]]}" if refused else "")
)
