#!/usr/bin/env python3
"""An old primary takes a write after the promotion, and is fenced later than its history-age. baton lost cannot list that write."""

from rig import *

east, west = hosts(1), [address(11)]
cluster(east, "--history-age", "10s", partitions=1)
serve("w0", west[0])
shipper = spawn("shipper", BATON, "standby", "--addr", east[0], "--peer", west[0])
need(until(lambda: "mark" in (status(west).get("reign") or {}), 60), "the standby was not loaded")
kill(shipper)
must(west, "promote")
need(Conn(east[0])("SET", "seat", "bob") == b"OK", "the old primary does not serve")
need(until(lambda: any(n.get("last_trims") for n in status(east)["nodes"]), 60), "nothing was trimmed")
time.sleep(10)
spawn("fencer", BATON, "standby", "--addr", west[0], "--peer", east[0])
need(until(lambda: (status(east).get("reign") or {}).get("mode") == "fenced", 30), "the old primary was not fenced")
result = baton(east, "lost", "--peer", west[0])
finish('"seat"' not in result.stdout, f"baton lost listed {len(result.stdout.splitlines())} changes, and exited with {result.returncode}")
