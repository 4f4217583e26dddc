#!/usr/bin/env python3
"""A value is deleted in a copy that a recovery then gives up. After twice the history's age it is still in the orphan."""

import time
from pathlib import Path

import rig

addrs, value = rig.hosts(5), b"4111-1111-1111-1111"
nodes = rig.cluster(addrs, "--history-age", "10s", "--journal-size", "128MiB", partitions=1, init=("--copies", 2))
rig.Conn(addrs[rig.active(addrs)]).load([("SET", "card", value), ("DEL", "card")])
gone = [i for i in range(5) if value in Path(rig.DIR, f"n{i}", "journal").read_bytes()]
rig.kill(*(nodes[i] for i in gone))
rig.need(rig.until(lambda: sum(not n["up"] for n in rig.status(addrs).get("nodes", [])) == 2, 20), "they are not down")
rig.must(addrs, "recover", "--yes")
for i in gone:
    nodes[i] = rig.serve(f"n{i}", addrs[i])
rig.need(rig.settled(addrs), "the nodes did not come back")
time.sleep(20)
rig.kill(*nodes)
holders = sorted(path.name for path in Path(rig.DIR).rglob("*") if path.is_file() and value in path.read_bytes())
rig.finish(holders, f"the value is still in {holders}")
