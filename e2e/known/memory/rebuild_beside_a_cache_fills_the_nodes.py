#!/usr/bin/env python3
"""When a node dies, its copies are rebuilt into memory that a cache has yet to give up, and a trickle of writes to database 0 gets OOM."""

from rig import *

LIMIT_MIB, DATA_MIB = 1024, 860  # three nodes can hold all of database 0 in 85% of their memory
addrs = hosts(4)
nodes = cluster(addrs, "--memory-limit", f"{LIMIT_MIB}MiB", "--history-budget", "64MiB", "--rebuild-after", "2s")
addr, _ = gateway(addrs, "--timeout", "10s")
conn = Conn(addr, 30)
for i in range(DATA_MIB * 4):  # these take 256 KiB each
    conn("SETRANGE", f"order:{i}", 250000, "x")
    if i % 200 == 0 and max(n["memory_bytes"] for n in status(addrs)["nodes"]) >> 20 > DATA_MIB * 3 // 4:
        break

# The control's cache has a limit that leaves room for the rebuild.
must(addrs, "limit", 1, "20MiB" if "--control" in sys.argv else 0, "--evict", "allkeys-lru")
cache, made = Conn(addr, 30), 0
cache("SELECT", 1)
while cache("DBSIZE") >= made:
    for _ in range(10):
        cache("EVAL", "for i = ARGV[1], ARGV[2] do redis.call('SET', 'page:' .. i, ARGV[3]) end", 0, made, made + 1999, "x" * 100)
        made += 2000
time.sleep(5)
need(settled(addrs), "the cluster is not settled")
before = status(addrs)
print([n["memory_bytes"] >> 20 for n in before["nodes"]], before["databases"])

holders = [before["databases"][0]["partition"]["active"], *before["databases"][0]["partition"]["replicas"]]
lost = next(i for i in range(4) if f"n{i}" not in holders)
kill(nodes[lost])
addrs.pop(lost)
began, refusals, count, fullest, left = time.time(), [], 0, [0], None


def watch():
    while True:
        fullest.append(max((n.get("memory_bytes", 0) for n in status(addrs).get("nodes", [])), default=0) >> 20)
        time.sleep(0.2)


background(watch)
while time.time() < began + 20:
    count += 1
    if isinstance(reply := conn.ask("SET", f"hold:{count}", "1"), Refused) and str(reply).startswith("OOM"):
        refusals.append(time.time() - began)
        left = left or cache("DBSIZE")
    time.sleep(0.01)
need_luck(status(addrs)["healthy"], "the copies were not rebuilt")
when = f" from {refusals[0]:.1f} s to {refusals[-1]:.1f} s after the kill, while the cache had {left} keys" if refusals else ""
finish(
    refusals,
    f"{len(refusals)} of {count} small writes to database 0 got OOM{when}; the fullest node reached {max(fullest)} of its {LIMIT_MIB} MiB",
)
