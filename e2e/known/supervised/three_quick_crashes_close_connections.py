#!/usr/bin/env python3
"""Three gateways in a row crash within a second each. The supervisor gives up, and its connections are closed."""

from popping import *
from rig import *

addrs = hosts(1)
cluster(addrs, partitions=PARTITIONS)
addr, supervisor = supervised(addrs)
client = Conn(addr)
client("LPOP", "jobs")
for _ in range(10):
    for pid in children(supervisor):
        os.kill(pid, signal.SIGKILL)
    if until(lambda: supervisor.poll() is not None, 0.3):
        break
with contextlib.suppress(OSError):
    client.send(("PING",))
got = replies(client, 1)
finish(not got, f"after the crashes, a PING got {got or 'no reply'}")
