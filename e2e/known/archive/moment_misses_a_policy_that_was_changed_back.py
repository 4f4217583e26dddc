#!/usr/bin/env python3
"""A cache is made a plain database after a backup, and later a cache again. A restore to a moment in between evicts its keys."""

from rig import *

addrs, new, KEYS = hosts(1), [address(100)], 200
cluster(addrs, partitions=1)
client = Conn(addrs[0])
must(addrs, "limit", 1, "4MiB", "--evict", "allkeys-lru")
must(addrs, "backup", f"{DIR}/backup")
must(addrs, "limit", 1, "64MiB", "--evict", "noeviction")
client("SELECT", 1)
for i in range(KEYS):
    need(until(lambda i=i: client.ask("SET", i, "x" * 100_000) == b"OK", 10), "a write was refused")
time.sleep(2)
moment = int(time.time() * 1000)
need(client("DBSIZE") == KEYS, "it has evicted already")
time.sleep(2)
must(addrs, "limit", 1, "4MiB", "--evict", "allkeys-lru")
serve("new", new[0])
need(until(lambda: answers(new[0], "PING"), 20), "the new node did not start")
result = baton(new, "restore", f"{DIR}/backup", "--from", addrs[0], "--at", moment, "--accept-uneven")
need(result.returncode == 0, result.stderr)
restored = Conn(new[0])
restored("SELECT", 1)
evicted = until(lambda: restored.ask("SET", 0, "x") and restored("DBSIZE") < KEYS, 10)
finish(evicted, f"the restore succeeded, and has {restored('DBSIZE')} of the moment's {KEYS} keys")
