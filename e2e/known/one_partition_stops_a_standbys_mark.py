#!/usr/bin/env python3
"""One partition of the primary is out. The standby's mark stops, so a promotion loses the others' later writes too."""

from rig import *

east, west = hosts(3), [address(host) for host in (11, 12, 13)]
nodes = cluster(east, partitions=4, init=("--copies", 1, "--min-copies", 1))
for i, addr in enumerate(west):
    serve(f"w{i}", addr)
shipper = spawn("shipper", BATON, "standby", "--addr", ",".join(east), "--peer", ",".join(west))
need(until(lambda: "mark" in (status(west).get("reign") or {}), 60), "the standby was not loaded")
s = status(east)
out = next(p["active"] for p in s["partitions"] if p["active"] != s["controller"])
well = next(p for p in s["partitions"] if p["active"] != out)
if "--control" not in sys.argv:
    kill(nodes[int(out[1:])])
time.sleep(2)
key = key_of(well["id"], 4)
Conn(east[int(well["active"][1:])])("SET", key, "ada")
time.sleep(10)
kill(shipper, *nodes)
must(west, "promote")
kept = Conn(gateway(west)[0])("GET", key)
finish(kept is None, f"a write to a healthy partition, 10 s before the primary was lost, reads as {kept} after the promotion")
