#!/usr/bin/env python3
"""2,000 connections each keep one script across partitions under way, on one event. The gateway refuses none as an overload, and
thousands get UNKNOWN. With --control the cart shares the event's slot."""

import collections
import resource
import selectors
import time

import rig
import spans

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
_, _, gateway = spans.start("--failure-timeout", "1s")
sha = rig.Conn(gateway)("SCRIPT", "LOAD", "for i = 1, 25000 do end redis.call('DEL', KEYS[2]) return redis.call('INCR', KEYS[1])")
conns, ready, replies = [rig.Conn(gateway) for _ in range(2000)], selectors.DefaultSelector(), collections.Counter()
for i, conn in enumerate(conns):
    request = rig.encode(("EVALSHA", sha, 2, "seats", f"{{seats}}:cart:{i}" if spans.CONTROL else f"cart:{i}"))
    ready.register(conn.sock, selectors.EVENT_READ, (conn, request))
    conn.sock.sendall(request)
end = time.time() + 6
while time.time() < end:
    for key, _ in ready.select(0.1):
        conn, request = key.data
        reply = conn.read()
        replies[" ".join(str(reply).replace(",", "").split()[:2]) if isinstance(reply, rig.Refused) else "served"] += 1
        conn.sock.sendall(request)
unknown = replies["UNKNOWN The"]
rig.finish(
    unknown > 50,
    f"with no fault, {replies['served']} were served, {replies['UNAVAILABLE Overloaded']} refused as an overload, and {unknown} got UNKNOWN",
)
