"""A copy of a node's folder starts while the original cannot be reached. Both then take writes, and neither says so."""

import shutil
import signal

import rig

original, clone = rig.hosts(2)
(node,) = rig.cluster([original], partitions=1)
node.send_signal(signal.SIGSTOP)
shutil.copytree(f"{rig.DIR}/n0", f"{rig.DIR}/clone")
where = ("--dir", f"{rig.DIR}/clone", "--name", "n0", "--machine", "n0", "--listen", clone)
rig.spawn("clone", rig.BATON, "serve", *where, "--workers", 1, "--journal-size", "128MiB")
first = rig.until(lambda: rig.answers(clone, "SET", "seat", "ann"), 20)
node.send_signal(signal.SIGCONT)
second = rig.until(lambda: rig.answers(original, "SET", "seat", "bob"), 10)
rig.finish(first and second, f"the clone took a write: {bool(first)}; the original took one: {bool(second)}")
