"""PUBLISH in a script counts only the subscribers that its node knows of, though all of them hear the message."""

import rig

addrs = rig.hosts(5)
rig.cluster(addrs)
front, _ = rig.gateway(addrs)
subscriber, conn, counts = rig.Conn(front), rig.Conn(front), []
subscriber("SUBSCRIBE", "news")
for partition in range(16):
    counts.append(conn("EVAL", "return redis.call('PUBLISH', 'news', ARGV[1])", 1, rig.key_of(partition, 16), partition))
    rig.need(int(subscriber.read()[2]) == partition, "a message was not heard")
rig.finish(0 in counts, f"one subscriber heard all 16 messages, and the counts were {counts}")
