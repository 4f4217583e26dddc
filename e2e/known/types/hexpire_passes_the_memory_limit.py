#!/usr/bin/env python3
"""A node is full of small hashes, so their fields are given deadlines. Nothing refuses that, and it takes the node far past its limit."""

import sys

import full
import rig

LIMIT_MIB, SLACK_MIB = 40, 40
FIELDS = [f"{row}{seat}" for row in "ABCDEFGHIJ" for seat in range(10)]

addrs = rig.hosts(1)
nodes = rig.cluster(addrs, "--memory-limit", f"{LIMIT_MIB}MiB")
conn = rig.Conn(addrs[0], 60)
pairs = [word for field in FIELDS for word in (field.encode(), b"sold")]
keys = full.fill(conn, lambda i: ("HSET", f"seats:{i}", *pairs), 200)
before = full.used_mib(addrs[0])
words = ("HTTL",) if "--control" in sys.argv else ("HEXPIRE", 86400)
for first in range(0, keys, 50):
    full.batch(conn, [(words[0], f"seats:{i}", *words[1:], "FIELDS", len(FIELDS), *pairs[::2]) for i in range(first, first + 50)])
after = full.used_mib(addrs[0])
rig.finish(
    after > LIMIT_MIB + SLACK_MIB, f"{words[0]} on a full node took its keys from {before} to {after} MiB, with a limit of {LIMIT_MIB}"
)
