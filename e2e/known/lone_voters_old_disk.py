"""A cluster of one node starts on an old copy of its folder. With nobody to compare with, it serves that as current."""

import shutil

import rig

addrs, folder = rig.hosts(1), f"{rig.DIR}/n0"
(node,) = rig.cluster(addrs, partitions=1)
rig.stop(node)
shutil.copytree(folder, folder + ".old")
node = rig.serve("n0", addrs[0])
rig.need(rig.settled(addrs), "the node did not come back")
rig.Conn(addrs[0])("SET", "seat", "ann")
rig.stop(node)
shutil.rmtree(folder)
shutil.move(folder + ".old", folder)
rig.serve("n0", addrs[0])
got = rig.Conn(addrs[0]).ask("GET", "seat") if rig.settled(addrs, 10) else "nothing"
rig.finish(got is None, f"the acknowledged write reads as {got!r}")
