#!/usr/bin/env python3
"""A transaction of a few KiB renames one string of 4 MiB back and forth. The active keeps a copy of it for each rename."""

import sys

import rig

LIMIT_MIB, RENAMES = 64, 360
MOST_MIB = LIMIT_MIB * 5 // 4 + 1024  # docs/limits.md, with the largest working memory

addrs = rig.hosts(3)
nodes = rig.cluster(addrs, "--memory-limit", f"{LIMIT_MIB}MiB", partitions=1)
first = rig.active(addrs)
conn = rig.Conn(addrs[first], 60)
conn("SET", "{k}a", b"x" * (4 << 20))
swap = [("RENAME", "{k}a", "{k}b"), ("RENAME", "{k}b", "{k}a")]
commands = [("MULTI",), *swap * (3 if "--control" in sys.argv else RENAMES // 2), ("EXEC",)]
conn.send(*commands)
reply = [conn.read() for _ in commands][-1]
outcome = f"got {reply}" if isinstance(reply, rig.Refused) else "succeeded"
peak = rig.peak_mib(nodes[first])
rig.finish(
    peak > MOST_MIB, f"{len(commands) - 2} renames {outcome}; with 4 MiB of data and a limit of {LIMIT_MIB}, the active took {peak} MiB"
)
