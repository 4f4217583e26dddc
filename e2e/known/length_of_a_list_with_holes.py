"""A script's # ends at another hole than Valkey's, in a table with a name in which nils were stored. Lua's manual allows both."""

import random

import rig

addrs = rig.hosts(1)
rig.cluster(addrs, partitions=1)
script = "local t = {name = 1} for i = 1, #ARGV[1] do t[i] = ARGV[1]:sub(i, i) == 'x' or nil end return #t"
conns, dice = [rig.Conn(addr) for addr in (rig.valkey()[0], addrs[0])], random.Random(1)
holes = ["".join(dice.choices(".x", k=17)) for _ in range(1000)]
differing = sum(len({conn("EVAL", script, 0, pattern) for conn in conns}) > 1 for pattern in holes)
rig.finish(differing, f"{differing} of {len(holes)} lengths differ from Valkey's")
