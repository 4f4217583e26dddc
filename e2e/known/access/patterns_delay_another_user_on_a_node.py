#!/usr/bin/env python3
"""Two limited users subscribe straight to one node. One's message waits while the other's patterns search a long key's events."""

import time

import guarded
import rig

(node,), _, _ = guarded.start("a data a-pw prefix=a:", "b data b-pw prefix=b:", nodes=1)
a, greedy, b, modest = (guarded.login(node, user, 60) for user in "aabb")
greedy("PSUBSCRIBE", *(f"__keyspace*:{i}:*" for i in range(4000)))
for _ in range(3999):
    greedy.read()
modest("SUBSCRIBE", "b:{x}")


def delay_behind(key):
    for value in range(5):
        a("SET", key, value)
    began = time.monotonic()
    b("PUBLISH", "b:{x}", 1)
    modest.read()
    return time.monotonic() - began


short, long = delay_behind("a:{x}"), delay_behind("a:{x}" + ":" * 60000)
rig.finish(long > max(0.5, 10 * short), f"b's message took {long:.2f} s behind a's long key, and {short:.2f} s behind a short one")
