#!/usr/bin/env python3
"""An import that ends while it copies a large key exits with 0, and leaves only the start of that key.

A worker goes on with XACKDEL, for which the stream is copied. In the control it sends XACK and XDEL.
"""

import itertools
import time

import cutover
import rig

ENTRIES = 60000
addrs = rig.hosts(3)
rig.cluster(addrs)
baton = rig.Conn(rig.gateway(addrs)[0])
redis = cutover.Redis("Redis")
redis.conn.load(("XADD", "jobs", f"1-{n + 1}", "job", "x" * 500) for n in range(ENTRIES))
redis.conn("XGROUP", "CREATE", "jobs", "workers", 0)
redis.conn("EXPIRE", "jobs", 9999)


def work():
    conn = rig.Conn(redis.addr)
    for n in itertools.count(1):
        conn("XREADGROUP", "GROUP", "workers", "w", "COUNT", 1, "STREAMS", "jobs", ">")
        if cutover.CONTROL:
            conn.load([("XACK", "jobs", "workers", f"1-{n}"), ("XDEL", "jobs", f"1-{n}")])
        else:
            conn("XACKDEL", "jobs", "workers", "IDS", 1, f"1-{n}")
        time.sleep(0.1)


rig.background(work)
for attempt in range(1, 9):
    done = rig.baton(addrs, "import", "--replace", "--until", "now", redis.url)
    ours, theirs = baton("XLEN", "jobs"), redis.conn("XLEN", "jobs")
    if fault := done.returncode == 0 and ours < theirs:
        break
groups = baton.ask("XINFO", "GROUPS", "jobs") if ours else []
rig.finish(
    fault,
    f"import {attempt} exited with {done.returncode}; Redis has {theirs} entries, and Baton {ours}, with {len(groups)} groups and TTL {baton('TTL', 'jobs')}",
)
