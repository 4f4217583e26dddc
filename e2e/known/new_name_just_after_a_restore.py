"""For an hour after a restore, a new name that starts from now is taken for a lost one, and gets older changes."""

import rig

addrs = rig.hosts(1)
nodes = rig.cluster(addrs, partitions=1)
rig.must(addrs, "backup", f"{rig.DIR}/backup")
rig.kill(*nodes)
rig.serve("restored", addrs[0])
rig.must(addrs, "restore", f"{rig.DIR}/backup")
rig.Conn(addrs[0])("SET", "older", 1)
lines = rig.must(addrs, "follow", "--name", "new", "--from", "now", "--until", "now")
rig.finish("older" in lines, f"the new name got {lines.splitlines()}")
