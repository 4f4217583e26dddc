"""A direct client adds up DBSIZE over the nodes, and a partition moves between two of its requests."""

import rig

addrs = rig.hosts(3)
rig.cluster(addrs, partitions=1)
first = rig.active(addrs)
second = (first + 1) % 3
rig.Conn(addrs[first])("SET", "k", 1)
sizes = [rig.Conn(addrs[first]).ask("DBSIZE")]
rig.must(addrs, "move", 0, f"n{second}")
sizes.append(rig.Conn(addrs[second]).ask("DBSIZE"))
rig.finish(sizes == [1, 1], f"with one key, two nodes gave {sizes}")
