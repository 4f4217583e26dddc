#!/usr/bin/env python3
"""examples/consume.py, which is also the snippet in consumers.md, exits when its gateway is restarted."""

import os
import sys

import rig

addrs = rig.hosts(3)
rig.cluster(addrs)
addr, gateway = rig.gateway(addrs)
example = rig.spawn("consume", "python3", os.environ["SRC"] + "/examples/consume.py", "redis://" + addr)
rig.Conn(addr)("SET", "first", 1)
rig.need(rig.until(lambda: '"first"' in rig.log_of("consume"), 20), "the example prints nothing")
if "--control" not in sys.argv:
    rig.stop(gateway)
    rig.gateway(addrs)
rig.Conn(addr)("SET", "second", 1)
ok = rig.until(lambda: '"second"' in rig.log_of("consume"), 12)
rig.finish(not ok, "it printed the next change" if ok else f"its exit status is {example.poll()}: {rig.log_of('consume').splitlines()[-1]}")
