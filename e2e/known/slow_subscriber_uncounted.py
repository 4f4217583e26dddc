"""A subscriber's gateway is slow to come to a new active. PUBLISH counts nobody, though the message is heard."""

import signal

import rig

addrs = rig.hosts(3)
nodes = rig.cluster(addrs, partitions=1)
slow, process = rig.gateway(addrs, host=201)
subscriber, publisher = rig.Conn(slow), rig.Conn(rig.gateway(addrs)[0])
subscriber("SUBSCRIBE", "news")
active = nodes[rig.active(addrs)]
process.send_signal(signal.SIGSTOP)
rig.kill(active)
count = publisher("PUBLISH", "news", "x")
process.send_signal(signal.SIGCONT)
rig.need(subscriber.read()[0] == b"message", "the message was not heard")
rig.finish(count != 1, f"PUBLISH counted {count} subscribers, and one heard it")
