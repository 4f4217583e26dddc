"""Two of four nodes are dead, so there is no controller and some partitions are down. Others serve, and INFO counts no key."""

import rig

addrs = rig.hosts(4)
nodes = rig.cluster(addrs, init=("--copies", 2))
conn = rig.Conn(rig.gateway(addrs)[0])
conn("SET", key := rig.key_of(0, 16), "ann")


def counted():
    return b"db0:keys=1" in conn("INFO", "keyspace")


rig.need(rig.until(counted, 20), "the key was never counted")
holders = rig.status(addrs)["partitions"][0]["plan"]
rig.kill(*(node for i, node in enumerate(nodes) if f"n{i}" not in holders))
gone = rig.until(lambda: not counted(), 20)
rig.need(conn("GET", key) == b"ann", "the key is not served")
rig.finish(gone, f"INFO gives {conn('INFO', 'keyspace')}")
