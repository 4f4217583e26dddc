#!/usr/bin/env python3
"""Bursts of transactions across partitions, through many gateway workers, open over 16,384 ids at their home.
Later bursts then time out, and a quiet gateway loses its id, so that its next write gets UNKNOWN. Nothing has failed."""

import collections
import resource
import sys
import time

import rig

control = "--control" in sys.argv
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
addrs = rig.hosts(3)
rig.cluster(addrs)
hot, tags = rig.key_of(0, 16), [rig.key_of(p, 16) for p in range(1, 16)]
quiet = rig.Conn(rig.gateway(addrs)[0])
quiet("INCR", hot)

gateways, workers, clients, replies = 11, 4, 2000, collections.Counter()
for g in range(gateways):
    addr, process = rig.gateway(addrs, "--workers", workers, host=100 + g)
    conns = [rig.Conn(addr) for _ in range(clients)]
    carts = [f"{{{hot if control else tags[i % 15]}}}cart{i}" for i in range(clients)]
    for conn, cart in zip(conns, carts):
        conn.send(("MULTI",), ("INCR", hot), ("DEL", cart))
    for conn in conns:
        conn.read(), conn.read(), conn.read()
    began = time.time()
    for conn in conns:
        conn.sock.send(b"EXEC\r\n")
    for conn in conns:
        reply = conn.read()
        replies["ran" if isinstance(reply, list) else str(reply)[:30]] += 1
        conn.close()
    print(f"burst {g} took {time.time() - began:.2f} s: {dict(replies)}", flush=True)
    rig.stop(process)
reply = quiet.ask("INCR", hot)
doubts = sum(n for reply, n in replies.items() if reply.startswith("UNKNOWN"))
rig.finish(
    doubts or not isinstance(reply, int),
    f"of {gateways * clients} transactions {replies['ran']} ran and {doubts} got UNKNOWN; a quiet gateway's INCR then got: {reply}",
)
