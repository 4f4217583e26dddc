"""Two of four nodes are dead, so there is no controller. A gateway still serves some keys, and its INFO counts none."""

import rig

addrs = rig.hosts(4)
nodes = rig.cluster(addrs, partitions=1, init=("--copies", 2))
gateway, _ = rig.gateway(addrs)
conn = rig.Conn(gateway)
conn("SET", "seat", "ann")


def counted():
    return b"db0:keys=1" in conn("INFO", "keyspace")


rig.need(rig.until(counted, 20), "the key was never counted")
holders = rig.status(addrs)["partitions"][0]["plan"]
rig.kill(*(node for i, node in enumerate(nodes) if f"n{i}" not in holders))
gone = rig.until(lambda: not counted(), 20)
rig.need(conn("GET", "seat") == b"ann", "the key is not served")
rig.finish(gone, f"INFO gives {conn('INFO', 'keyspace')}")
