#!/usr/bin/env python3
"""A partition moves to a replica that got its last record late, with all clocks in step. A script across partitions then
reads another deadline than the key has, and stores another than it gives."""

import signal
import sys
import time

import rig

control = "--control" in sys.argv
addrs = rig.hosts(3)
nodes = rig.cluster(addrs)
client = rig.Conn(rig.gateway(addrs)[0])
a, b = rig.key_of(0, 16), rig.key_of(1, 16)
deadline = (int(time.time()) + 3600) * 1000
heir = (rig.active(addrs) + 1) % 3
client("SET", a, "x", "PXAT", deadline)
client("SET", b, "x", "PXAT", deadline)

if not control:
    nodes[heir].send_signal(signal.SIGSTOP)  # a hiccup, too short for a failover
client.send(("SET", a, "x", "PXAT", deadline))
time.sleep(0.04)
nodes[heir].send_signal(signal.SIGCONT)
rig.need(client.read() == b"OK", "the write failed")
rig.must(addrs, "move", 0, f"n{heir}")


def bare():
    return [client("PEXPIRETIME", key) - deadline for key in (a, b)]


before = bare()
inside = [
    ms - deadline for ms in client("EVAL_RO", "return {redis.call('PEXPIRETIME', KEYS[1]), redis.call('PEXPIRETIME', KEYS[2])}", 2, a, b)
]
client("EVAL", "for _, key in ipairs(KEYS) do redis.call('SET', key, 'y', 'PXAT', ARGV[1]) end", 2, a, b, deadline)
after = bare()
rig.finish(
    any(before + inside + after),
    f"PEXPIRETIME less the deadline given, in ms: bare {before}, in a script {inside}, bare after a script's SET PXAT {after}",
)
