#!/usr/bin/env python3
"""CLIENT KILL refuses the filter MAXAGE, which came with Redis 7.4."""

from rig import *

addrs = hosts(1)
cluster(addrs, partitions=1)
ours, theirs = (Conn(addr).ask("CLIENT", "KILL", "MAXAGE", 1000) for addr in (addrs[0], valkey()[0]))
need(theirs == 0, f"Valkey gave {theirs}")
finish(ours != 0, f"it got {ours}")
