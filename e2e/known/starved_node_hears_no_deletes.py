"""Another program takes one disk's free room, once. Its node is failed over, and deleting every key does not bring it back."""

import contextlib
import os
import subprocess
import time

import rig

folder = f"{rig.DIR}/n0"
os.mkdir(folder)
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=900m", "tmpfs", folder], check=True)
addrs = rig.hosts(3)
rig.cluster(addrs, partitions=1)
rig.Conn(addrs[rig.active(addrs)]).load(("SET", i, "x" * 20_000) for i in range(10_000))
time.sleep(3)
with contextlib.suppress(OSError), open(f"{folder}/hog", "wb", buffering=0) as hog:
    while True:
        hog.write(bytes(1 << 20))
rig.need(rig.until(lambda: len(rig.status(addrs)["partitions"][0]["replicas"]) == 1, 20), "the node was not failed over")
rig.Conn(addrs[rig.active(addrs)]).load(("DEL", i) for i in range(10_000))
healthy = rig.until(lambda: rig.status(addrs).get("healthy"), 20)
rig.finish(not healthy, f"20 s after every key was deleted, healthy is {healthy}")
