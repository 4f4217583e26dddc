"""A script's # ends at another hole than Valkey's, in a table where nils were stored. Lua's manual allows both."""

import rig

addrs = rig.hosts(1)
rig.cluster(addrs, partitions=1)
script = "local t = {} for i = 1, 17 do t[i] = ARGV[1]:sub(i, i) == 'x' or nil end return #t"
lengths = [rig.Conn(addr)("EVAL", script, 0, ".x...x.xx.xxxxxxx") for addr in (rig.valkey()[0], addrs[0])]
rig.finish(lengths[0] != lengths[1], f"the lengths in Valkey and Baton are {lengths}")
