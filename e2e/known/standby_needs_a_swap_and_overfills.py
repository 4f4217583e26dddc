#!/usr/bin/env python3
"""Four databases fill a primary's two nodes to nine tenths. Its equal standby has paired them otherwise, and could fit them only
by a swap, for which neither node has room. It overfills, and its mark stops."""

import datetime

from rig import *

LIMIT = "--memory-limit", "160MiB", "--failure-timeout", "2s"
SMALL, LARGE = 380, 1060  # values of 100 KB
east, west = hosts(2), [address(11), address(12)]
cluster(east, *LIMIT, partitions=1, init=("--copies", 1))
for i, addr in enumerate(west):
    serve(f"w{i}", addr, *LIMIT)
spawn("shipper", BATON, "standby", "--addr", ",".join(east), "--peer", ",".join(west))
app = Conn(gateway(east)[0], 30)


def caught_up(seconds):
    now = time.time()

    def later():
        mark = (status(west).get("reign") or {}).get("mark")
        return mark and datetime.datetime.fromisoformat(mark).timestamp() > now

    return until(later, seconds)


def fill(number, first, last):
    app("SELECT", number)
    for i in range(first, last):
        need(until(lambda i=i: app.ask("SET", i, "x" * 100_000) == b"OK", 30), "the primary refused a write")
    return caught_up(15)


def place(region, prefix, nodes):
    time.sleep(3)  # for the controller to find them all heavy
    need(settled(region), "the roles did not settle")
    for _ in range(2):  # since a move may need the room of a later one
        for number, node in enumerate(nodes, 1):
            baton(region, "move", number, f"{prefix}{node}")
    placed = [d["partition"]["active"] for d in status(region)["databases"]]
    need(placed == [f"{prefix}{node}" for node in nodes], f"the databases are on {placed}")


for number in range(1, 5):
    need(fill(number, 0, SMALL), "the standby has no mark")
place(east, "n", (0, 0, 1, 1))
place(west, "w", (0, 1, 0, 1))
steps = [(number, first, first + 170) for first in range(SMALL, LARGE, 170) for number in (1, 3)]
followed = all(fill(*step) for step in steps)
held = [[n["memory_bytes"] >> 20 for n in status(region)["nodes"]] for region in (east, west)]
finish(not followed, f"the mark has {'moved on' if followed else 'stopped'}, and the regions' nodes hold {held} MiB of 160")
