#!/usr/bin/env python3
"""A node that is sized for 512 MiB holds 180 MiB of keys. Its clients' subscriptions take it past that size."""

import os

import rig

machine_mib = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") >> 20
addrs = rig.hosts(1)
[node] = rig.cluster(addrs, "--nodes-per-machine", -(-machine_mib // 512), partitions=1)
writer = rig.Conn(addrs[0], 30)
for i in range(180):
    writer("SET", i, bytes(1 << 20))
subscriber, count = rig.Conn(addrs[0], 30), 0
while rig.peak_mib(node) <= 512 and not isinstance(subscriber.ask("SUBSCRIBE", f"{count}" + "x" * 60000), rig.Refused):
    count += 1
rig.finish(rig.peak_mib(node) > 512, f"with {count} channels the node took {rig.peak_mib(node)} MiB")
