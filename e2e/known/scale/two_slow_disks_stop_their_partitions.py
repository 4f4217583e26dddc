#!/usr/bin/env python3
"""Two nodes that share partitions get slow syncs, and the controller admits and drops one of them again and again, so writes stay in doubt until a spare is full."""

from fleet import *
from rig import *

MS = 650
in_memory(sparse=True)
form(18, "--failure-timeout", "150ms", partitions=128)  # so that 18 nodes can share a few cores
gate, _ = gateway([addr(0), addr(1), addr(2)])
s = look()
(x, y), shared = closest_pair(s, all_too=False)  # or each would hide the other
keys = keys_of(128)
Conn(gate, 60).load(("SET", f"{{{keys[shared[i % len(shared)]]}}}{i}", "x" * 10000) for i in range(80000))
need_luck(calm(18), "it did not settle")
narrow({i: 200_000 for i in nodes})  # so that a spare's 800 MB take as long as a real node's gigabytes
writer = Writer(gate, [keys[p] for p in shared])
time.sleep(2)
began = time.time()
if CONTROL:  # the same one copy and one slow copy are left, but there is no slow node to admit
    kill(nodes[x])
else:
    slow_disk(x, MS)
    need_luck(until(lambda: events(began, "much slower"), 5), "the first was not found slow")
slow_disk(y, MS)
time.sleep(3)  # the first writes meet the change itself
before, since = look(), time.time()
time.sleep(5.5)  # which ends before rebuild-after
after = look()
writer.end()
show(began, "changing|node is|controller|deadline", 20)
need_luck(f"n{y}" in {e["peer"] for e in events(began, "much slower")}, "the second was not found slow")
need_luck(len(events(began, "node is down")) == CONTROL, "a live node was taken for failed")
epochs = max(after["partitions"][p]["epoch"] - before["partitions"][p]["epoch"] for p in shared)
replies = writer.replies(since)
finish(
    set(replies) != {"ok"} or epochs > 2,
    f"from 3 s after the second disk slowed, the replies were {replies}, and a partition had {epochs} new epochs in 5.5 s",
)
