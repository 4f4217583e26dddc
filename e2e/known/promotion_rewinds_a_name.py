#!/usr/bin/env python3
"""A name has read and committed all there is, and the standby has that too. After the promotion it is sent every key again."""

from rig import *

east, west = hosts(1), [address(11)]
cluster(east, partitions=1)
serve("w0", west[0])


def follow(region):
    lines = must(region, "follow", "--name", "export", "--resync", "--from", "start", "--until", "now", "--json")
    return [line for line in map(json.loads, lines.splitlines()) if line.get("key") == "seat"]


Conn(east[0])("SET", "seat", "ada")
need(follow(east) and not follow(east), "the name did not keep its place")
shipper = spawn("shipper", BATON, "standby", "--addr", east[0], "--peer", west[0])
need(until(lambda: "mark" in (status(west).get("reign") or {}), 60), "the standby was not loaded")
kill(shipper)
must(west, "promote")
need(until(lambda: answers(west[0], "GET", "seat"), 20), "the promoted standby does not serve")
again = follow(west)
finish(again, f"the name got the seat {len(again)} more times")
