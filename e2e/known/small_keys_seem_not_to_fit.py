"""Small keys take less disk than memory. A node is refused the very copies that its disk has just held."""

import os
import subprocess
import time

import rig

folder = f"{rig.DIR}/n0"
os.mkdir(folder)
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=470m", "tmpfs", folder], check=True)
addrs = rig.hosts(2)
rig.cluster(addrs, "--memory-limit", "1GiB", partitions=4, init=("--copies", 1))
for p in range(4):
    rig.must(addrs, "move", p, "n0")
    conn, tag = rig.Conn(addrs[0]), rig.key_of(p, 4)
    for n in range(65):
        conn("EVAL", "for i = 1, 10000 do redis.call('SET', KEYS[1] .. i, 1) end", 1, f"{{{tag}}}{n}:")
rig.need(rig.until(lambda: rig.status(addrs).get("healthy"), 20), "the keys do not fit")
for p in range(4):
    rig.must(addrs, "move", p, "n1")
time.sleep(5)  # for n0 to remove them
refusals = [r.stderr.strip() for p in range(4) if (r := rig.baton(addrs, "move", p, "n0")).returncode]
rig.finish(refusals, f"moving them back gives {refusals}")
