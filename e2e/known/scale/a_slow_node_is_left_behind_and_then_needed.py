#!/usr/bin/env python3
"""A node with slow syncs is sent no writes and gets no stand-in, so when a second node is killed 7 s later their partitions wait for a fill."""

from fleet import *
from rig import *

in_memory(sparse=True)
form(9, partitions=64)
gate, _ = gateway([addr(0), addr(1), addr(2)])
(x, y), shared = closest_pair(look())
keys = keys_of(64)
Conn(gate, 60).load(("SET", f"d{i}", "x" * 10000) for i in range(60000))
need_luck(calm(9), "it did not settle")
narrow({i: 400_000 for i in nodes})
spawn(
    "load",
    BATON,
    "bench",
    "kv",
    "--addr",
    addr(0),
    "--gateway",
    gate,
    "--rate",
    3000,
    "--writes",
    100,
    "--value-size",
    8000,
    "--keys",
    2000,
    "--zipf",
    0,
    "--duration",
    "30s",
    "--connections",
    32,
    "--threads",
    1,
)
writer = Writer(gate, [keys[p] for p in shared])
time.sleep(3)
began = time.time()
if not CONTROL:
    slow_disk(x, 200)
time.sleep(7)
need_luck(CONTROL or events(began, "much slower"), "it was not found slow")
killed = time.time()
kill(nodes[y])
time.sleep(8)
writer.end()
show(began, "changing|node is", 12)
replies = writer.replies(killed - 1)
finish(set(replies) != {"ok"}, f"after one kill a partition took no write for {writer.longest_outage(killed):.1f} s; replies: {replies}")
