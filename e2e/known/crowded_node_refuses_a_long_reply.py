"""A dead client's replies take a full node 32 MiB past its limit. A write with a long reply gets OOM, though it adds no data."""

import rig

addrs = rig.hosts(1)
rig.cluster(addrs, "--memory-limit", "128MiB", partitions=1)
node = rig.Conn(addrs[0])
node("SET", "large", bytes(12 << 20))
node("SET", "job", bytes(64 << 10))
while not isinstance(node.ask("RPUSH", "jobs", *[bytes(64 << 10)] * 8), rig.Refused):
    pass
owner = node("ONCE.OPEN", 0, 0)[2]
for number in (1, 2, 3):
    node("ONCE.WRITE", number, 0, 2, owner, number, 1, 2, "GET", "large")
conn = rig.Conn(rig.gateway(addrs)[0])
reply = conn.ask("GETEX", "job", "EX", 600)
rig.finish(isinstance(reply, rig.Refused), f"GETEX gave {str(reply)[:100]}")
