"""A restore is interrupted, and a loaded partition takes a write. Its nodes fail in turn, and all but the first come back empty.
The next run of the restore loads it anew, so the write is only in an orphan."""

import glob
import shutil
import signal
import time

import rig

source, backup = [rig.address(50)], f"{rig.DIR}/backup"
rig.serve("source", source[0])
rig.must(source, "init", "--partitions", 16)
rig.Conn(source[0]).load(("SET", f"pad{i}", "x" * 2000) for i in range(10000))
rig.must(source, "backup", backup)

addrs = rig.hosts(7)


def start(i):
    return rig.serve(f"n{i}", addrs[i], "--join", ",".join(addrs))


def whole():
    return [p for p in rig.status(addrs).get("partitions") or [] if p.get("serving") and len(p["replicas"]) == 2]


nodes = [start(i) for i in range(7)]
tool = rig.spawn("restore", rig.BATON, "restore", backup, "--parallel", 1, "--addr", ",".join(addrs))
while tool.poll() is None and not whole():
    tool.send_signal(signal.SIGCONT)
    time.sleep(0.02)
    tool.send_signal(signal.SIGSTOP)
rig.kill(tool)
row = whole()[0]
sound, *empty = (int(name[1:]) for name in [*row["replicas"], row["active"]])
key = rig.key_of(row["id"], 16)


def ask(*command):
    return rig.Conn(addrs[rig.active(addrs, row["id"])]).ask(*command)


rig.need(ask("SET", key, "sold") == b"OK", "the write was refused")
rig.kill(nodes[sound])
time.sleep(0.3)  # so that it has left the set
rig.kill(*(nodes[i] for i in empty))
for i in empty:
    shutil.rmtree(f"{rig.DIR}/n{i}")
for i in sound, *empty:
    start(i)
time.sleep(8)
now = rig.status(addrs)["partitions"][row["id"]]
if "recover" in (now.get("problem") or ""):  # the operator does what status says
    print(rig.must(addrs, "recover", "--yes"))
else:
    print(rig.must(addrs, "restore", backup))
rig.need(rig.settled(addrs), "not settled")
got, orphans = ask("GET", key), glob.glob(f"{rig.DIR}/n*/*.orphan")
rig.finish(got != b"sold", f"the acknowledged key is {got}, and there are {len(orphans)} orphans")
