#!/usr/bin/env python3
"""An archiver is frozen for 5 s just after it has resumed the writes. Its mark gets the time at which it wakes."""

import signal
import sys
import threading
import time

import depot
import rig

control = "--control" in sys.argv
real, shown = rig.hosts(3), [rig.address(50 + i) for i in range(3)]
armed, frozen, woken, next_mark = (threading.Event() for _ in range(4))
lock, resumes = threading.Lock(), []


def sees(data):
    """The proxies only time the signal, and hold the next mark back while the cluster is destroyed."""
    if b"PAUSE" in data and woken.is_set():
        next_mark.set()
        time.sleep(600)
    if b"RESUME" in data and armed.is_set() and not frozen.is_set():
        with lock:
            resumes.append(data)
            if resumes.count(data) == 3:
                if not control:
                    archiver.send_signal(signal.SIGSTOP)
                frozen.set()


nodes = []
for i, (addr, public) in enumerate(zip(real, shown)):
    rig.proxy(public, addr, sees)
    nodes.append(rig.serve(f"n{i}", addr, "--advertise", public, "--peer-advertise", addr.replace(":21000", ":22000")))
rig.must(real, "init", "--partitions", 16)
gateway = rig.Conn(rig.gateway(real)[0])
dest = f"{rig.DIR}/archive"
archiver = depot.tool("archiver", real, "archive", dest)
rig.need(rig.until(lambda: depot.mark_age(real) < 0.4, 30), "the archive got no mark")
armed.set()

acknowledged = []


def write():
    gateway("SET", "sales", len(acknowledged) + 1)
    acknowledged.append(time.time() * 1000)
    time.sleep(0.02)


write()  # so that the next mark is stored
rig.need(frozen.wait(15), "no mark was begun")
time.sleep(0.2)  # or a write could end the pause first
for _ in range(200):
    write()
time.sleep(1)
woken.set()
archiver.send_signal(signal.SIGCONT)
rig.need(next_mark.wait(30), "the archiver did not go on")
age = depot.mark_age(real)
rig.kill(archiver, *nodes)

with depot.restored(dest) as (result, addr):
    rig.need(result.returncode == 0, depot.last_line(result))
    moment, kept = depot.as_of(result.stdout), int(rig.Conn(addr)("GET", "sales") or 0)
lost = [moment - at for at in acknowledged[kept:] if at < moment - 500]
oldest = f", the first of them {lost[0] / 1000:.1f} s before" if lost else ""
rig.finish(
    lost,
    f"status gave the mark an age of {age:.2f} s; it lacks {len(lost)} writes acknowledged before the time that restore printed{oldest}",
)
