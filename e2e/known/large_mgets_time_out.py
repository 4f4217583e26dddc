#!/usr/bin/env python3
"""Many clients each send one bare MGET of 50 MB, to nodes that share a core. Its values travel by way of one node, and it times out."""

import os

import rig

CLIENTS = 24

addrs = rig.hosts(3)
nodes = rig.cluster(addrs, "--failure-timeout", "2s")
gateway = rig.gateway(addrs, "--buffer-limit", "2GiB")[0]
keys, value = [f"big{i}" for i in range(50)], b"v" * 1_000_000
conn = rig.Conn(gateway, 60)
for key in keys:
    conn("SET", key, value)
rig.need(rig.until(lambda: conn.ask("MGET", *keys) == [value] * len(keys), 30), "not even a lone MGET is answered")

core = {min(os.sched_getaffinity(0))}
for node in nodes:
    for thread in os.listdir(f"/proc/{node.pid}/task"):
        os.sched_setaffinity(int(thread), core)
refused: list[bool] = []


def read() -> None:
    reply = rig.Conn(gateway, 60).ask("MGET", *keys)
    refused.append(isinstance(reply, rig.Refused) and str(reply).startswith("UNAVAILABLE"))


for reader in [rig.background(read) for _ in range(CLIENTS)]:
    reader.join()
rig.finish(any(refused), f"{sum(refused)} of {CLIENTS} got UNAVAILABLE")
