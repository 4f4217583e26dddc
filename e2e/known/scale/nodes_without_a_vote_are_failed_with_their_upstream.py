#!/usr/bin/env python3
"""Among 135 nodes the link between two zones is cut, and the controller also fails over nodes of its own zone that do not vote."""

from fleet import *
from rig import *

COUNT = 99 if CONTROL else 135  # among 99 all vote
in_memory(sparse=True)
form(COUNT, partitions=256)
s = look()
zone, voters = number(s["controller"]) % 3, {n["name"] for n in s["nodes"] if n.get("voter")}
own, far, third = ([i for i in nodes if i % 3 == (zone + z) % 3] for z in range(3))
gate, _ = gateway([addr(i) for i in third[:3]])
writer = Writer(gate, list(keys_of(256).values())[::2], 0.4)
time.sleep(4)
began = time.time()
nft([between(own, far), between(far, own)])
time.sleep(8)
writer.end()
need_luck(not events(began, "is the controller"), "the controller changed")
wrong = sorted({e["peer"] for e in events(began, "node is down") if number(e["peer"]) not in far})
for e in events(began, "node is (down|up)"):
    if e["peer"] in wrong:
        print(f"{e['t'] - began:.2f}", e["msg"], e["peer"], e.get("cause", ""))
finish(
    wrong,
    f"{len(wrong)} nodes that reach the controller were failed over, of which {len(voters & set(wrong))} vote; the longest outage was {writer.longest_outage(began):.1f} s; replies: {writer.replies(began)}",
)
