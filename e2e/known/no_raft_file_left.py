"""Every voter loses its raft file. Their data is whole, but nobody has a map, and recover elects no controller."""

import os

import rig

addrs = rig.hosts(3)
rig.kill(*rig.cluster(addrs, partitions=1))
for i, addr in enumerate(addrs):
    os.remove(f"{rig.DIR}/n{i}/raft")
    rig.serve(f"n{i}", addr)
rig.need(rig.until(lambda: rig.status(addrs), 20), "the nodes did not start")
result = rig.baton(addrs, "recover", "--yes")
rig.finish(not rig.settled(addrs, 5), f"recover says: {result.stderr.strip()}")
