#!/usr/bin/env python3
"""Writes go on in several partitions. With a backup and no archive, a restore to a moment among them is refused."""

from rig import *

addrs = hosts(1)
cluster(addrs, partitions=4)
must(addrs, "backup", f"{DIR}/backup")
client, end = Conn(gateway(addrs)[0]), time.time() + 4
moment = int((end - 2) * 1000)
for i in itertools.takewhile(lambda _: time.time() < end, itertools.count()):
    client("SET", i, "sold")
restore = (BATON, "restore", f"{DIR}/backup", "--from", addrs[0], "--dry-run", "--at", str(moment))
result = subprocess.run(restore, capture_output=True, text=True, check=False)
need(result.returncode == 0 or "--accept-uneven" in result.stderr, result.stderr)
finish(result.returncode != 0, f"the restore exited with {result.returncode}")
