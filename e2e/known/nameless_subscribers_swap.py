"""Two nameless ioredis processes at one address follow a shard channel, and one is a move behind. It gets the other's place."""

import rig


def subscribe(addr):
    conn = rig.Conn(addr)
    conn("CLIENT", "SETNAME", "ioredis-cluster(ssubscriber)")
    conn("CLIENT", "SETINFO", "LIB-VER", "6.2.0")
    conn("SSUBSCRIBE", "ch")
    return conn


addrs = rig.hosts(3)
rig.cluster(addrs, partitions=1)
first = rig.active(addrs)
second, third = (first + 1) % 3, (first + 2) % 3
quick, slow, publisher = subscribe(addrs[first]), subscribe(addrs[first]), rig.Conn(addrs[first])
rig.must(addrs, "move", 0, f"n{second}")
rig.need(quick.read()[0] == slow.read()[0] == b"sunsubscribe", "the subscribers were not told of the move")
publisher("SPUBLISH", "ch", "one")
quick = subscribe(addrs[second])
rig.need(quick.read()[2] == b"one", "the quick subscriber missed a message")
rig.must(addrs, "move", 0, f"n{third}")
slow = subscribe(addrs[third])
publisher("SPUBLISH", "ch", "two")
heard = slow.read()[2]
rig.finish(heard != b"one", f"the first message that the slow subscriber heard was {heard}")
