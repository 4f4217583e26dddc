#!/usr/bin/env python3
"""A gateway crashes while a node is paused for a moment with a pipeline's writes unread.
The successor's skips race those writes, and it runs the skipped ones again after later ones that ran."""

import signal
import sys
import time

import hidden
import rig

control = "--control" in sys.argv
addrs = rig.hosts(3)
nodes = rig.cluster(addrs, "--workers", 2)
addr, supervisor = hidden.gateway(addrs)
key, count, rounds = rig.key_of(0, 16), 1000, 14
wrong, answered = [], 0
for _ in range(rounds):
    rig.need(rig.settled(addrs), "the cluster did not settle")
    node = nodes[rig.active(addrs)]
    client = rig.Conn(addr)
    client.load([("RPUSH", key, "warm")] * 200 + [("DEL", key)])
    pids = hidden.children(supervisor)
    time.sleep(1.2)

    node.send_signal(signal.SIGSTOP)  # too short for a failover
    client.send(*[("RPUSH", key, i) for i in range(count)])
    time.sleep(0.02)
    if not control:
        hidden.crash(pids)
    time.sleep(0.15)
    node.send_signal(signal.SIGCONT)
    try:
        replies = [client.read() for _ in range(count)]
    except OSError:  # closing the connection is allowed
        continue
    answered += 1
    got = [int(x) for x in client("LRANGE", key, 0, -1)]
    if got != sorted(got):
        at = next(i for i in range(1, len(got)) if got[i] < got[i - 1])
        errors = sum(isinstance(r, rig.Refused) for r in replies)
        wrong.append(f"the list of {len(got)} has {got[max(0, at - 2) : at + 2]} at {at}, after {errors} errors")
rig.finish(
    wrong, f"{len(wrong)} of {answered} answered pipelines of RPUSH 0..{count - 1} ran out of order" + "".join(f": {x}" for x in wrong[:1])
)
