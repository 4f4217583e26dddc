#!/usr/bin/env python3
"""A node with slow syncs loses its roles, a second one's syncs get as slow, and then neither counts as slow, though five nodes could stand in."""

from fleet import *
from rig import *

in_memory()
form(9, partitions=32)
gate, _ = gateway([addr(0), addr(1), addr(2)])
s = look()
(x, y), shared = closest_pair(s)
if CONTROL:  # the second shares no peer's comparison with the first, since it is in the same zone
    y = next(i for i in nodes if i % 3 == x % 3 and i != x and f"n{i}" != s["controller"])
keys = keys_of(32)
writer = Writer(gate, [keys[p] for p in shared])
time.sleep(2)
began = time.time()
slow_disk(x, 200)
need_luck(until(lambda: events(began, "much slower"), 5), "the first was not found slow")
slow_disk(y, 200)
time.sleep(25)  # well past rebuild-after
writer.end()
show(began, "changing|node is", 20)
s = look()
waits = sorted(at - since for _, since, at, _ in writer.log if since > writer.ended - 5)
median, roles = waits[len(waits) // 2], {n["name"]: n["actives"] + n["replicas"] for n in s["nodes"] if number(n["name"]) in (x, y)}
finish(
    median > 0.15,
    f"after 20 s the median write took {median * 1000:.0f} ms, the slow nodes had {roles} roles, and healthy was {s['healthy']}",
)
