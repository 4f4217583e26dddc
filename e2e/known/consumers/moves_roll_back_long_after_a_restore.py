#!/usr/bin/env python3
"""In a cluster that was once restored, a partition has 256 epochs with no change. From then on each role change rolls back a consumer that
resumed from a position file, though it began after the restore. The control has no restore."""

import json
import shutil
import time
from pathlib import Path

import rig
import sinks

addrs = rig.hosts(3)
nodes = rig.cluster(addrs, partitions=1)
rig.Conn(addrs[rig.active(addrs)]).load(("SET", f"k{i}", 1) for i in range(100))
if not sinks.CONTROL:
    rig.must(addrs, "backup", f"{rig.DIR}/backup")
    rig.kill(*nodes)
    for i, addr in enumerate(addrs):
        shutil.rmtree(f"{rig.DIR}/n{i}")
        rig.serve(f"n{i}", addr)
    time.sleep(1)
    rig.must(addrs, "restore", f"{rig.DIR}/backup")
rig.Conn(addrs[rig.active(addrs)])("SET", "later", 1)

command = ("follow", "--json", "--resync", "--position-file", f"{rig.DIR}/positions")
rig.must(addrs, *command, "--until", "now")
with open(f"{rig.DIR}/lines", "w") as out:
    rig.spawn("follow", rig.BATON, *command, "--addr", ",".join(addrs), stdout=out)
first, moves = rig.status(addrs)["partitions"][0]["epoch"], 0
while (partition := rig.status(addrs)["partitions"][0])["epoch"] < first + 270:
    rig.must(addrs, "move", 0, f"n{(int(partition['active'][1:]) + 1) % 3}")
    moves += 1
rig.Conn(addrs[rig.active(addrs)])("SET", "last", 1)
rig.need(rig.until(lambda: '"key":"last"' in Path(out.name).read_text(), 20), "the consumer stopped")
lines = [json.loads(line) for line in Path(out.name).read_text().splitlines()]
rollbacks = [f"{line['reason']} to {line['seq']}" for line in lines if line["type"] == "rollback"]
snapshots = sum(line["type"] == "snapshot-begin" for line in lines)
rig.finish(rollbacks, f"{moves} moves brought {len(rollbacks)} rollbacks {sorted(set(rollbacks))} and {snapshots} snapshots")
