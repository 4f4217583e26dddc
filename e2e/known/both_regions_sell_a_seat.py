#!/usr/bin/env python3
"""The standby is promoted while no shipper reaches the primary, which serves on. Each region sells the same seat."""

from rig import *

east, west = hosts(1), [address(11)]
cluster(east, partitions=1)
serve("w0", west[0])
shipper = spawn("shipper", BATON, "standby", "--addr", east[0], "--peer", west[0])
need(until(lambda: "mark" in (status(west).get("reign") or {}), 60), "the standby was not loaded")
kill(shipper)
must(west, "promote")
need(until(lambda: answers(west[0], "GET", "seat"), 20), "the promoted standby does not serve")
replies = [Conn(region[0]).ask("SET", "seat", buyer, "NX") for region, buyer in ((west, "ada"), (east, "bob"))]
finish(replies == [b"OK", b"OK"], f"the new primary answered {replies[0]}, and then the old one {replies[1]}")
