"""A BITFIELD that fails pads its key in Valkey, which tells no replica. A live import lacks the padding."""

import rig

addrs = rig.hosts(1)
rig.cluster(addrs, partitions=1)
source_addr, _ = rig.valkey()
source, target = rig.Conn(source_addr), rig.Conn(addrs[0])
source("SET", "k", "x")
rig.spawn("import", rig.BATON, "import", "--addr", addrs[0], f"redis://{source_addr}")
rig.need(rig.until(lambda: target("EXISTS", "k"), 30), "the import did not start: " + rig.log_of("import"))
source("BITFIELD", "k", "OVERFLOW", "FAIL", "SET", "u2", 100, 9)
source("SET", "later", 1)
rig.need(rig.until(lambda: target("EXISTS", "later"), 30), "the import does not follow")
lengths = source("STRLEN", "k"), target("STRLEN", "k")
rig.finish(lengths[0] != lengths[1], f"the lengths in Valkey and Baton are {lengths}")
