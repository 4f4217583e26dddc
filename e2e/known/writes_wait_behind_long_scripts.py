"""Through a gateway, quick writes fail while other clients' long scripts on their partitions wait for a thread."""

import time

import rig

PARTITIONS = 64
addrs = rig.hosts(1)
rig.cluster(addrs, partitions=PARTITIONS)
gateway = rig.gateway(addrs)[0]
keys = [rig.key_of(p, PARTITIONS) for p in range(PARTITIONS)]
writers, others = ([rig.Conn(gateway, 60) for _ in keys] for _ in range(2))
for conn, key in zip(writers, keys, strict=True):
    conn.send(("EVAL", "local x = 0 for i = 1, 1e7 do x = x + i % 7 end return redis.call('INCR', KEYS[1])", 1, key))
time.sleep(0.2)
for conn, key in zip(others, keys, strict=True):
    conn.send(("INCR", f"{{{key}}}other"))
failed = sum(isinstance(conn.read(), rig.Refused) for conn in others)
rig.finish(failed > 0, f"{failed} of {PARTITIONS} writes failed")
