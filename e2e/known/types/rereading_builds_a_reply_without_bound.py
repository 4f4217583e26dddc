#!/usr/bin/env python3
"""An XREADGROUP of 10 KB names one key 700 times, whose pending entry has 1 MiB. The control is XREAD, which is refused at 64 MiB."""

import sys

import rig

LIMIT_MIB, TIMES = 64, 700
addrs = rig.hosts(1)
nodes = rig.cluster(addrs, "--memory-limit", f"{LIMIT_MIB}MiB")
conn = rig.Conn(addrs[0], 40)
conn("XGROUP", "CREATE", "q", "g", 0, "MKSTREAM")
conn("XADD", "q", "*", "body", b"x" * (1 << 20))
read = ("XREADGROUP", "GROUP", "g", "c")
conn(*read, "STREAMS", "q", ">")
conn.send((*(("XREAD",) if "--control" in sys.argv else read), "STREAMS", *["q"] * TIMES, *[0] * TIMES), ("QUIT",))
size = sum(map(len, iter(lambda: conn.file.read(1 << 20), b""))) >> 20
rig.finish(
    size > 100, f"the reply had {size} MiB; with 1 MiB of data and a limit of {LIMIT_MIB}, the node took {rig.peak_mib(nodes[0])} MiB"
)
