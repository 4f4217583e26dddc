#!/usr/bin/env python3
"""One node of four runs out of descriptors. Once its journal is full, writes are left in doubt, and no copy is rebuilt."""

import collections
import resource

from rig import *

addrs = hosts(4)
nodes = cluster(addrs, "--rebuild-after", "3s")
gw, errors, value = gateway(addrs)[0], collections.Counter(), "x" * 40000


def load(i):
    c = Conn(gw, 20)
    for n in itertools.count():
        if isinstance(reply := c.ask("SET", f"k{i}.{n % 200}", value), Refused):
            errors[str(reply).split()[0]] += 1
        time.sleep(0.005)


for i in range(4):
    background(load, i)
time.sleep(2)
victim = next(i for i in range(4) if f"n{i}" != status(addrs)["controller"])
pid, others = nodes[victim].pid, addrs[:victim] + addrs[victim + 1 :]
if "--control" in sys.argv:  # a node that stops altogether is hidden and replaced
    nodes[victim].send_signal(signal.SIGSTOP)
else:
    used = {int(fd) for fd in os.listdir(f"/proc/{pid}/fd")}
    lowest_free = next(fd for fd in itertools.count() if fd not in used)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (lowest_free, resource.prlimit(pid, resource.RLIMIT_NOFILE)[1]))
time.sleep(40)
short = sum(len(p["replicas"]) < 2 for p in status(others)["partitions"])
finish(
    short or errors,
    f"after 40 s, {short} of 16 partitions are a copy short, beside three sound nodes; errors through the gateway: {dict(errors)}",
)
