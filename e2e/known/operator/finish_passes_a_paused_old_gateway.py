#!/usr/bin/env python3
"""A gateway of v0.3.0 that has been paused for 6 s keeps its links, but status drops it. upgrade --finish then takes the step
with no way back, and that gateway's clients fail for good. With --control it is not paused."""

import signal
import time

import ops
import rig

addrs = rig.hosts(3)
nodes = ops.old_cluster(addrs, partitions=4)
ops.roll(nodes, addrs, rig.BATON)
addr, gateway = ops.gateway(ops.OLD, addrs)
client = rig.Conn(addr)
client("SET", "k", 1)
rig.need(rig.until(lambda: rig.status(addrs).get("gateways"), 10), "status lists no gateway")
if not ops.CONTROL:
    gateway.send_signal(signal.SIGSTOP)
time.sleep(6)
links = sum(rig.Conn(node)("CLIENT", "LIST").count(b"name=gateway") for node in addrs)
result = rig.baton(addrs, "upgrade", "--finish")
gateway.send_signal(signal.SIGCONT)
time.sleep(1)
rig.finish(
    links and result.returncode == 0,
    f"with {links} links of an old gateway open, --finish exited with {result.returncode}; its client gets {client.ask('GET', 'k')}",
)
