#!/usr/bin/env python3
"""A database is flushed and filled again with the same keys. A restore of the archive then takes nodes that are far too small."""

import sys
import time

import depot
import rig

dest, (old, new) = f"{rig.DIR}/archive", rig.hosts(2)
rig.cluster([old])
conn = rig.Conn(old)
conn("SELECT", 1)


def fill():
    conn.load(("ZADD", f"z{i}", *(word for j in range(300) for word in (j, j))) for i in range(6000))


def await_mark():
    since = time.time()
    rig.need(rig.until(lambda: depot.mark_age([old]) < time.time() - since - 0.2, 40), "the archive got no mark")


fill()
archiver = depot.tool("archiver", [old], "archive", dest, "--every", "200ms")
await_mark()
if "--control" not in sys.argv:
    conn("FLUSHDB")
fill()
await_mark()
rig.stop(archiver)

needed = rig.status([old])["databases"][0]["memory_bytes"]
limit = int(needed * 0.6)
rig.serve("new", new, "--memory-limit", limit)
result = rig.baton([new], "restore", dest)
if result.returncode != 0:
    rig.need("memory-limit" in result.stderr, result.stderr)
    rig.finish(False, depot.last_line(result))
held = rig.status([new])["databases"][0]["memory_bytes"]
rig.finish(
    held > limit * 9 / 8,
    f"restore exited with 0, and the node holds {held / limit:.0%} of its memory-limit; SET gets {rig.Conn(new).ask('SET', 'k', 1)}",
)
