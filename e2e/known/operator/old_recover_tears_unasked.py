#!/usr/bin/env python3
"""After the upgrade's finish, the nodes still obey v0.3.0's baton recover, which tears transactions across partitions
without a word. With --control this release's is used."""

import time

import ops
import rig

addrs = rig.hosts(5)
nodes = rig.cluster(addrs, partitions=4, init=("--copies", 2))
client = rig.Conn(rig.gateway(addrs)[0], 30)
gone = ops.members(addrs)
other = next(p for p in range(4) if set(ops.members(addrs, p)) != set(gone))
seats, payments = rig.key_of(0, 4), rig.key_of(other, 4)
for _ in range(50):
    client("EVAL", "redis.call('INCR', KEYS[1]) redis.call('INCR', KEYS[2])", 2, seats, payments)
rig.kill(*(nodes[i] for i in gone))
time.sleep(2)
result = ops.tool(rig.BATON if ops.CONTROL else ops.OLD, addrs, "recover", "--yes")
said = result.stdout + result.stderr
print(said)
if result.returncode != 0:
    rig.finish(False, f"recover refused: {result.stderr.strip().splitlines()[-1]}")
counts = [int(client("GET", key) or 0) for key in (seats, payments)]
rig.finish(
    counts[0] != counts[1] and "ransaction" not in said,
    f"recover exited with 0 and named no transaction; {counts[0]} seats for {counts[1]} payments",
)
