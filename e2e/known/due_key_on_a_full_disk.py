"""The only disk is full, and its journal is in the last quarter. A key that is due cannot be read."""

import contextlib
import os
import subprocess
import time

import rig

folder = f"{rig.DIR}/n0"
os.mkdir(folder)
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=600m", "tmpfs", folder], check=True)
addrs = rig.hosts(1)
rig.cluster(addrs, partitions=1)
conn = rig.Conn(addrs[0])
conn.load(("SET", i, "x" * 4000, "EX", 8) for i in range(30_000))
time.sleep(3)
with contextlib.suppress(OSError), open(f"{folder}/hog", "wb", buffering=0) as hog:
    while True:
        hog.write(bytes(1 << 20))
time.sleep(7)
for i in range(30_000):  # each logs an expiry with its value
    if (reply := conn.ask("GET", i)) is not None:
        break
rig.finish(reply is not None, f"GET gives {reply!r:.80}")
