"""A disk is at its limit, and the trim that makes room takes over a second. A write through a gateway gets OOM meanwhile."""

import os
import shutil
import subprocess
import time

import rig

folder = f"{rig.DIR}/n0"
os.mkdir(folder)
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=3000m", "tmpfs", folder], check=True)
addrs = rig.hosts(1)
rig.cluster(addrs, "--history-budget", "4GiB", partitions=1)
conn, keys = rig.Conn(rig.gateway(addrs)[0]), 1_500_000
rig.Conn(addrs[0]).load(("SET", i, "x" * 400) for i in range(keys))
time.sleep(3)
# A snapshot of all the keys is yet to be written, and its room is reserved twice.
reserve = 2 * keys * 410 + (64 << 20)
with open(f"{folder}/hog", "wb") as hog:
    os.posix_fallocate(hog.fileno(), 0, shutil.disk_usage(folder).free - reserve)
replies, until = [], time.time() + 15
while time.time() < until:
    replies.append(conn.ask("SET", "seat", 1))
refused = [reply for reply in replies if "OOM" in str(reply)]
rig.need("OOM" not in str(replies[-1]), "the trim made no room")
rig.finish(refused, f"{len(refused)} of {len(replies)} writes were refused, and then they went on")
