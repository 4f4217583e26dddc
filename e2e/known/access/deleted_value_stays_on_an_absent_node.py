#!/usr/bin/env python3
"""A value is deleted while one of its nodes is frozen. After twice the history's age, it is still in that node's files."""

import signal
import time
from pathlib import Path

import rig

addrs, value = rig.hosts(3), b"4111-1111-1111-1111"
nodes = rig.cluster(addrs, "--history-age", "10s", partitions=1)
front, _ = rig.gateway(addrs)
rig.Conn(front)("SET", "card", value)
nodes[(rig.active(addrs) + 1) % 3].send_signal(signal.SIGSTOP)
rig.need(rig.until(lambda: rig.Conn(front).ask("DEL", "card") in (0, 1), 20), "the key was not deleted")
time.sleep(20)
for node in nodes:
    rig.kill(node)
holders = {path.relative_to(rig.DIR).parts[0] for path in Path(rig.DIR).rglob("*") if path.is_file() and value in path.read_bytes()}
rig.finish(holders, f"the value is still on {sorted(holders)}")
