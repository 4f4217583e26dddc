"""Through a gateway, many clients each send one script. Together they need more processor time than its timeout, and some fail."""

import rig

PARTITIONS = 64
addrs = rig.hosts(1)
rig.cluster(addrs, partitions=PARTITIONS)
gateway = rig.gateway(addrs)[0]
conns = [rig.Conn(gateway, 120) for _ in range(PARTITIONS)]
for partition, conn in enumerate(conns):
    key = rig.key_of(partition, PARTITIONS)
    conn.send(("EVAL", "local x = 0 for i = 1, 1e7 do x = x + i % 7 end return redis.call('INCR', KEYS[1])", 1, key))
failed = sum(str(conn.read()).startswith(("UNAVAILABLE", "UNKNOWN")) for conn in conns)
rig.finish(failed > 0, f"{failed} of {PARTITIONS} scripts timed out")
