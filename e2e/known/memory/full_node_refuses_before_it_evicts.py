#!/usr/bin/env python3
"""Beside a cache of small keys, steady writes to database 0 get OOM for seconds, while the cache still has most of its keys."""

from rig import *

LIMIT_MIB, RATE_MB, TOTAL_MB = 256, 25, 150  # the reserve is 64 MiB, which takes 2.7 s to fill at this rate
# The control has fewer and larger keys in the same memory.
value_bytes, batch = (1000, 500) if "--control" in sys.argv else (1, 2000)
addrs = hosts(3)
cluster(addrs, "--memory-limit", f"{LIMIT_MIB}MiB", "--history-budget", "128MiB")
addr, _ = gateway(addrs)
must(addrs, "limit", 1, 0, "--evict", "allkeys-lru")
cache, made = Conn(addr), 0
cache("SELECT", 1)
while cache("DBSIZE") >= made:
    for _ in range(10):
        cache(
            "EVAL", "for i = ARGV[1], ARGV[2] do redis.call('SET', 'seen:' .. i, ARGV[3]) end", 0, made, made + batch - 1, "1" * value_bytes
        )
        made += batch
time.sleep(5)
full = cache("DBSIZE")

conn, began, refusals, left = Conn(addr), time.time(), [], None
for step in range(TOTAL_MB * 10):
    time.sleep(max(began + step / 10 / RATE_MB - time.time(), 0))
    conn.send(*(("SET", f"order:{step}:{i}", b"x" * 10000) for i in range(10)))
    for reply in [conn.read() for _ in range(10)]:
        if isinstance(reply, Refused):
            need(str(reply).startswith("OOM"), f"a write got {reply}")
            refusals.append(time.time() - began)
            left = left or cache("DBSIZE")
rate = TOTAL_MB / (time.time() - began)
if not refusals:
    finish(False, f"no write was refused at {rate:.0f} MB/s, and the cache went from {full} keys to {cache('DBSIZE')}")
finish(
    True,
    f"at {rate:.0f} MB/s, {len(refusals)} of {TOTAL_MB * 100} writes to database 0 got OOM, from {refusals[0]:.1f} s to {refusals[-1]:.1f} s; "
    f"at the first, the cache still had {left} of its {full} keys",
)
