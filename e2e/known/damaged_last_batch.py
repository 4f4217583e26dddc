"""The only copy is killed just after a write of 2 KB, and one bit of it flips in the journal. The write is dropped as torn."""

import glob
import os

import rig

addrs = rig.hosts(1)
nodes = rig.cluster(addrs, partitions=1)
value = os.urandom(32).hex().encode()
rig.Conn(addrs[0])("SET", "seat", b"x" * 1000 + value + b"x" * 1000)
rig.kill(*nodes)
(path,) = glob.glob(f"{rig.DIR}/n0/**/journal", recursive=True)
with open(path, "r+b") as journal:
    journal.seek(journal.read().index(value))
    journal.write(bytes([value[0] ^ 1]))
rig.serve("n0", addrs[0])
rig.settled(addrs, 10)
got = rig.Conn(addrs[0]).ask("GET", "seat")
rig.finish(got is None, f"the acknowledged write reads as {got!r}")
