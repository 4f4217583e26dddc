"""A script's power differs from Valkey's in the last bit, where the C library does not give the nearest number."""

import rig

addrs = rig.hosts(1)
rig.cluster(addrs, partitions=1)
script = "return string.format('%.17g', ARGV[1] ^ ARGV[2])"
powers = [rig.Conn(addr)("EVAL", script, 0, 10, 23) for addr in (rig.valkey()[0], addrs[0])]
rig.finish(powers[0] != powers[1], f"10^23 in Valkey and Baton is {powers}")
