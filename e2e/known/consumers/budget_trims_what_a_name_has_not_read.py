#!/usr/bin/env python3
"""History passes a set budget while a named consumer is stopped. It never gets a write that was saved."""

import os

import rig

addrs = rig.hosts(1)
rig.cluster(addrs, "--history-budget", "16MiB", "--journal-size", "128MiB", partitions=1)
follow = ("follow", "--name", "audit", "--prefix", "seat", "--until", "now")
rig.must(addrs, *follow)
conn, filler = rig.Conn(addrs[0]), os.urandom(1 << 20)
conn("SET", "seat", "held")
conn("SET", "seat", "sold")
for _ in range(300):
    conn("SET", "filler", filler)
rig.until(lambda: rig.status(addrs)["nodes"][0].get("last_trims"), 10)
lines = rig.baton(addrs, *follow).stdout
rig.need("sold" in lines, "the name did not catch up")
rig.finish("held" not in lines, f"the name got the first write {lines.count('held')} times")
