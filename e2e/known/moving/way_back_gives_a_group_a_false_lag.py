#!/usr/bin/env python3
"""A trimmed Redis stream of over 1 MiB goes back to Redis 8.8 with a wrong entries-read and lag. In the control it is small."""

import cutover
import rig

addrs, baton = cutover.cluster()
redis = cutover.Redis("Redis")
cutover.seal(addrs, redis)
baton.load(("XADD", "{x}new", "MAXLEN", 3000, f"1-{n + 1}", "f", "v" * (5 if cutover.CONTROL else 500)) for n in range(10000))
baton("XGROUP", "CREATE", "{x}new", "g", 0)
baton("XREADGROUP", "GROUP", "g", "c", "COUNT", 2900, "NOACK", "STREAMS", "{x}new", ">")
baton("RENAME", "{x}new", "{x}jobs")  # It travels whole, as when it is copied.
code = cutover.catch_up(addrs, redis)[0]
ours, theirs = (conn("XINFO", "GROUPS", "{x}jobs")[0][-3::2] for conn in (baton, redis.conn))
rig.finish(
    ours != theirs, f"entries-read and lag are {ours} in Baton and {theirs} in Redis; exit {code}; {cutover.verify(addrs, redis)[1]}"
)
