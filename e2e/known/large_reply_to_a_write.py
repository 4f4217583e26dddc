"""Through a gateway, a small write whose reply is over 32 MiB is refused. A node runs it."""

import rig

addrs = rig.hosts(1)
rig.cluster(addrs, partitions=1)
conn = rig.Conn(rig.gateway(addrs, "--timeout", "20s")[0], 30)
conn("SET", "{k}large", b"x" * (12 << 20))
conn.load([("MULTI",), ("INCR", "{k}count"), *[("GET", "{k}large")] * 3])
reply = conn.ask("EXEC")
rig.finish(isinstance(reply, rig.Refused), f"EXEC gave {str(reply)[:100]}")
