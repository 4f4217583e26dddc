"""Many patterns on key events that must each read the whole of a long key hold up their gateway's other clients."""

import time

import rig

addrs = rig.hosts(3)
rig.cluster(addrs)
gateway, _ = rig.gateway(addrs)
subscriber, writer, other = (rig.Conn(gateway, 60) for _ in range(3))
subscriber("PSUBSCRIBE", "__keyspace*")
for i in range(4095):
    subscriber("PSUBSCRIBE", f"__key*[b{i}]z*")
writer.load([("SET", "z" + "a" * 65535, 1)] * 8)
slowest, end = 0, time.time() + 10
while time.time() < end:
    began = time.time()
    other("PING")
    slowest = max(slowest, time.time() - began)
rig.finish(slowest > 0.3, f"another client's PING took {slowest:.2f} s")
