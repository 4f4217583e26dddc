"""A direct client fetches its map while a node is stopped, and adds up DBSIZE by that map once the node is back.

Valkey's node comes back as a replica, so the sum stays right. Baton's takes its partitions back, and the client never asks it.
"""

import rig

KEYS = 300
addrs = rig.hosts(3)
nodes = rig.cluster(addrs)
rig.Conn(rig.gateway(addrs)[0]).load(("SET", f"k{i}", 1) for i in range(KEYS))


def total(doors: set[str]) -> int:
    return sum(rig.Conn(addr)("DBSIZE") for addr in doors)


rig.stop(nodes[2])
listed = {f"{host.decode()}:{port}" for _, _, (host, port, *_), *_ in rig.Conn(addrs[0])("CLUSTER", "SLOTS")}
rig.need(total(listed) == KEYS, "the sum was wrong by a new map")
rig.serve("n2", addrs[2])
rig.need(rig.settled(addrs), "the node did not come back")
rig.finish(total(listed) != KEYS, f"the sum is {total(listed)} for {KEYS} keys")
