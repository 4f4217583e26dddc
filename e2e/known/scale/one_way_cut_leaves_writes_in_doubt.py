#!/usr/bin/env python3
"""Nine nodes are in three zones. A firewall drops what one zone sends on the connections that it dials to another."""

from fleet import *

in_memory(sparse=True)
form(9, partitions=128)
controller = number(look()["controller"])
far, third = ([i for i in nodes if i % 3 == (controller + zone) % 3] for zone in (1, 2))
writer = Writer(gateway([addr(i) for i in nodes])[0], list(keys_of(128).values()), 0.1)
time.sleep(1.5)
began = time.time()
nft([between(third, far)] + [between(far, third)] * CONTROL)
time.sleep(5)
writer.end()
finish(set(writer.replies(began)) != {"ok"}, f"the longest outage took {writer.longest_outage(began):.1f} s: {writer.replies(began)}")
