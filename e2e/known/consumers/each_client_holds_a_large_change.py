#!/usr/bin/env python3
"""Many clients of CHANGES.CONSUME get one large change. The gateway holds it for each, outside its limit."""

import rig

addrs, limit = rig.hosts(1), 128
rig.cluster(addrs, partitions=1)
front, gateway = rig.gateway(addrs, "--buffer-limit", f"{limit}MiB")
rig.Conn(addrs[0])("SET", "large", "x" * (15 << 20))
clients = [rig.Conn(front, 30) for _ in range(32)]
for name, client in enumerate(clients):
    cursor, lines = 0, []
    while not lines:
        cursor, lines = client("CHANGES.CONSUME", f"name{name}", cursor)
peak = rig.peak_mib(gateway)
rig.finish(peak > 3 * limit, f"the gateway took {peak} MiB, with a limit of {limit}")
