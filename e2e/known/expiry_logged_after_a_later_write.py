"""On a full disk a read shows a due key gone. After a restart with room, its expiry follows a later write in the stream."""

import contextlib
import json
import os
import subprocess
import time

import rig

folder, keys = f"{rig.DIR}/n0", 30_000
os.mkdir(folder)
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1200m", "tmpfs", folder], check=True)
addrs = rig.hosts(1)
(node,) = rig.cluster(addrs, partitions=1)
conn = rig.Conn(addrs[0])
conn("SET", "other", 1)
follower = rig.spawn("follower", rig.BATON, "follow", "--json", "--addr", addrs[0], stdout=subprocess.PIPE)
ops = []
rig.background(ops.extend, (json.loads(line).get("op") for line in follower.stdout))
conn.load(("SET", i, "x" * 4000, "EX", 20) for i in range(keys))
time.sleep(3)
with contextlib.suppress(OSError), open(f"{folder}/hog", "wb", buffering=0) as hog:
    while True:
        hog.write(bytes(1 << 20))
time.sleep(19)
rig.need(all(conn("GET", i) is None for i in range(keys)), "a key outlived its deadline")
rig.kill(node)
os.remove(f"{folder}/hog")
rig.serve("n0", addrs[0])
while not rig.answers(addrs[0], "DEL", "other"):
    time.sleep(0.001)
rig.need(rig.until(lambda: "delete" in ops and ops.count("expire") == keys, 30), "the stream lacks changes")
late = ops[ops.index("delete") :].count("expire")
rig.finish(late > 0, f"{late} expiries that reads had shown came after the delete")
