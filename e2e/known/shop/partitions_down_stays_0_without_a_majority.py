#!/usr/bin/env python3
"""With two of three nodes dead, no partition serves, but the survivor's metrics count none as down or short."""

import re
import sys
import time
import urllib.request

import rig

addrs = rig.hosts(3)
nodes = rig.cluster(addrs)
if "--control" not in sys.argv:
    rig.kill(*nodes[:2])
time.sleep(20)
down = sum(not p["serving"] for p in rig.status(addrs)["partitions"])
text = (
    urllib.request.build_opener(urllib.request.ProxyHandler({}))
    .open(f"http://{addrs[2].split(':')[0]}:{rig.PORT + 2000}/metrics")
    .read()
    .decode()
)
gauges = dict(re.findall(r"^baton_cluster_(\w+) (\S+)", text, re.MULTILINE))
rig.finish(down and gauges.get("partitions_down") == "0", f"status has {down} of 16 partitions down; the metrics have {gauges}")
