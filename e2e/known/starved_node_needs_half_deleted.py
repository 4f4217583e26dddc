"""Another program takes one disk's free room, once. Deleting a third of the keys would make room, but does not bring its node back."""

import contextlib
import os
import subprocess
import time

import rig

folder, keys = f"{rig.DIR}/n0", 30_000
os.mkdir(folder)
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1700m", "tmpfs", folder], check=True)
addrs = rig.hosts(3)
rig.cluster(addrs, "--history-budget", "16MiB")
conn = rig.Conn(rig.gateway(addrs)[0])
conn.load(("SET", i, "x" * 20_000) for i in range(keys))
time.sleep(3)
with contextlib.suppress(OSError), open(f"{folder}/hog", "wb", buffering=0) as hog:
    while True:
        hog.write(bytes(1 << 20))
rig.need(rig.until(lambda: all(len(p["replicas"]) == 1 for p in rig.status(addrs)["partitions"]), 20), "the node was not failed over")
conn.load(("DEL", i) for i in range(keys // 3))
healthy = rig.until(lambda: rig.status(addrs).get("healthy"), 20)
rig.finish(not healthy, f"20 s after the deletes, healthy is {healthy}")
