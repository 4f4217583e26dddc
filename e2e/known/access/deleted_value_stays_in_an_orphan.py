#!/usr/bin/env python3
"""A value is in a copy that a recovery gave up. It is deleted, and after twice the history's age it is still in the orphan."""

import time
from pathlib import Path

import rig

addrs, value = rig.hosts(3), b"4111-1111-1111-1111"
nodes = rig.cluster(addrs, "--history-age", "10s", partitions=1)
front, _ = rig.gateway(addrs)
rig.Conn(front)("SET", "card", value)
rig.kill(nodes[0])
rig.need(rig.until(lambda: rig.answers(front, "SET", "given up", 1), 20), "there was no failover")
rig.kill(*nodes[1:])
nodes = [rig.serve("n0", addrs[0])]
rig.need(rig.until(lambda: rig.baton(addrs[:1], "recover", "--yes").returncode == 0, 60), "there was no recovery")
nodes += [rig.serve(f"n{i}", addrs[i]) for i in (1, 2)]
rig.need(rig.settled(addrs), "the nodes did not come back")
rig.Conn(addrs[rig.active(addrs)])("DEL", "card")
time.sleep(20)
rig.kill(*nodes)
holders = sorted(path.name for path in Path(rig.DIR).rglob("*") if path.is_file() and value in path.read_bytes())
rig.finish(holders, f"the value is still in {holders}")
