#!/usr/bin/env python3
"""A database and a name are first used after a promotion, and last on the unfenced old primary. A sink that checks tokens then
ignores the new one."""

from rig import *

east, west = hosts(1), [address(11)]
cluster(east, partitions=1)
serve("w0", west[0])
shipper = spawn("shipper", BATON, "standby", "--addr", east[0], "--peer", west[0])
need(until(lambda: "mark" in (status(west).get("reign") or {}), 60), "the standby was not loaded")
kill(shipper)
must(west, "promote")
need(until(lambda: answers(west[0], "GET", "seat"), 20), "the promoted standby does not serve")


def token(region):
    app = Conn(region[0])
    app("SELECT", 1)
    need(until(lambda: app.ask("SET", "seat", "ada") == b"OK", 20), "the database does not serve")
    lines = must(region, "follow", "--database", 1, "--name", "export", "--resync", "--from", "start", "--until", "now", "--json")
    return max(json.loads(line)["token"] for line in lines.splitlines())


new = token(west)
time.sleep(2)
old = token(east)
finish(old > new, f"the new primary gave the token {new}, and the old one {old}")
