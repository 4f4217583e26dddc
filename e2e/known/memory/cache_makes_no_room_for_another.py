#!/usr/bin/env python3
"""Two caches fill three nodes each. When a node dies, the other cache evicts nothing for the lost copy, which is never rebuilt."""

from rig import *

addrs = hosts(6)
nodes = cluster(addrs, "--memory-limit", "96MiB", "--rebuild-after", "2s", partitions=8)
addr, _ = gateway(addrs)
conns = [Conn(addr), Conn(addr)]
for database, conn in enumerate(conns, 1):
    must(addrs, "limit", database, "30MiB" if "--control" in sys.argv else 0, "--evict", "allkeys-lru")
    conn("SELECT", database)
for batch in range(100):
    for conn in conns:
        conn.load(("SET", f"page:{batch}:{i}", "x" * 10000) for i in range(100))
time.sleep(5)
need(settled(addrs), "the cluster is not settled")


def holders(database=0):
    p = status(addrs)["databases"][database]["partition"]
    return [p["active"], *p["replicas"]]


need("--control" in sys.argv or not set(holders()) & set(holders(1)), "the caches share a node")
copies = []
for _ in range(2):  # one failure, ample time to mend it, and then another
    lost = holders()[1]
    kill(nodes[int(lost[1:])])
    addrs.remove(address(int(lost[1:]) + 1))
    until(lambda lost=lost: len(now := holders()) == 3 and lost not in now, 20)
    copies.append(len(holders()))
reply = conns[0].ask("SET", "page", 1)
finish(
    copies != [3, 3],
    f"the cache had {copies[0]} copies after one failure and {copies[1]} after a second, with 4 of 6 nodes up; a write got {reply}",
)
