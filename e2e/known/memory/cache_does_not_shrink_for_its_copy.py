#!/usr/bin/env python3
"""A full cache loses a copy. The only other node is smaller, and the cache evicts nothing to fit it."""

from rig import *

addrs = hosts(3)
nodes = cluster(addrs, "--memory-limit", "96MiB", "--rebuild-after", "2s", partitions=4)
must(addrs, "limit", 1, "30MiB" if "--control" in sys.argv else 0, "--evict", "allkeys-lru")
conn = Conn(gateway(addrs)[0])
conn("SELECT", 1)
for batch in range(100):
    conn.load(("SET", f"page:{batch}:{i}", "x" * 10000) for i in range(100))
time.sleep(3)
serve("n3", address(4), "--memory-limit", "64MiB", "--rebuild-after", "2s", "--join", addrs[0])
need(until(lambda: len(status(addrs)["nodes"]) == 4, 20) and settled(addrs), "the fourth node did not join")
kill(nodes[2])
addrs.pop()


def holders():
    p = status(addrs)["databases"][0]["partition"]
    return sorted([p["active"], *p["replicas"]])


rebuilt = until(lambda: holders() == ["n0", "n1", "n3"], 15)
finish(not rebuilt, f"the cache is on {holders()}, and n3 is up")
