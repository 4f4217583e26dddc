#!/usr/bin/env python3
"""In a partition that was recovered long ago, a replica that is merely down for 256 epochs sets its whole copy aside as
given up, and status warns of it. Nothing was lost. With --control it is down for a few epochs."""

import time

import ops
import rig

addrs = rig.hosts(5)
nodes = rig.cluster(addrs, partitions=1, init=("--copies", 2))
client = rig.Conn(rig.gateway(addrs)[0], 30)
gone = ops.members(addrs)
rig.kill(*(nodes[i] for i in gone))
time.sleep(1)
rig.must(addrs, "recover", "--yes")  # of an empty partition
for i in gone:
    nodes[i] = rig.serve(f"n{i}", addrs[i])
rig.need(rig.settled(addrs), "the cluster did not settle")
rig.must(addrs, "copies", 3)
client.load(("RPUSH", "sales", i) for i in range(1000))

first, second, away = ops.members(addrs)
rig.kill(nodes[away])
for i in range(4 if ops.CONTROL else 270):
    rig.must([addrs[first]], "move", 0, f"n{(second, first)[i % 2]}")
rig.serve(f"n{away}", addrs[away])
rig.need(rig.settled(addrs), "the cluster did not settle")
time.sleep(2)
listed = ops.lines(ops.run(rig.BATON, "orphans", f"{rig.DIR}/n{away}", "--json").stdout)
rig.finish(
    listed,
    f"the cluster has {client('LLEN', 'sales')} of 1000 sales; orphans gives {len(listed)} as given up; warnings: {rig.status(addrs)['warnings']}",
)
