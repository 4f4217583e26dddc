#!/usr/bin/env python3
"""A Redis stream is within the prefixes of a consumer that has not accepted the type. It gets no later change."""

import rig

addrs = rig.hosts(1)
rig.cluster(addrs, partitions=1)
rig.Conn(addrs[0]).load([("XADD", "jobs", "*", "seat", 1), ("SET", "later", 1)])
rig.need("later" in rig.baton(addrs, "follow", "--until", "now", "--accept", "stream").stdout, "the control failed")
result = rig.baton(addrs, "follow", "--until", "now")
rig.finish("later" not in result.stdout, f"it exited with {result.returncode}: {result.stderr.strip()}")
