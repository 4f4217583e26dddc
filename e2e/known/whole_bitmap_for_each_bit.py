"""A consumer that does not accept `overwrite` is sent a whole bitmap for each bit that is set, so it can be slower than the writers."""

import rig

addrs = rig.hosts(1)
rig.cluster(addrs, partitions=1)
conn = rig.Conn(addrs[0])
conn("SET", "bits", "x" * (256 << 10))
conn.load(("SETBIT", "bits", 7, i % 2) for i in range(1, 201))
size = len(rig.must(addrs, "follow", "--until", "now"))
rig.finish(size > 10 << 20, f"200 bits of a bitmap of 256 KiB came as {size >> 20} MiB")
