#!/usr/bin/env python3
"""DEST is put back to an earlier state while a running archiver renews its snapshots. Every later mark is reported, and none can be restored."""

import shutil
import signal
import sys
import time

import depot
import rig

control = "--control" in sys.argv
dest, addrs = f"{rig.DIR}/archive", rig.hosts(1)
rig.cluster(addrs)


def write():
    conn = rig.Conn(addrs[0])
    for _ in range(2000):
        conn("INCR", "sales")
        time.sleep(0.05)


rig.background(write)
archiver = depot.tool("archiver", addrs, "archive", dest, "--keep", "40s")
rig.need(rig.until(lambda: depot.mark_age(addrs) < 0.3, 30), "the archive got no mark")
archiver.send_signal(signal.SIGSTOP)
shutil.copytree(dest, dest + "-earlier")
archiver.send_signal(signal.SIGCONT)
if control:  # which puts it back before the renewal
    time.sleep(10)
else:
    rig.need(rig.until(lambda: rig.log_of("archiver").count("taking snapshots") == 2, 40), "no renewal began")
time.sleep(0.4)
archiver.send_signal(signal.SIGSTOP)
shutil.rmtree(dest)
shutil.move(dest + "-earlier", dest)
archiver.send_signal(signal.SIGCONT)

time.sleep(10)
age = depot.mark_age(addrs)
rig.stop(archiver)
result = rig.baton(addrs, "restore", dest, "--dry-run")
print(rig.log_of("archiver"))
rig.finish(
    age < 3 and result.returncode != 0,
    f"10 s later the newest mark is {age:.1f} s old; restore: {depot.last_line(result).replace(rig.DIR, '')}",
)
