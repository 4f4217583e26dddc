#!/usr/bin/env python3
"""With passwords, a successor that is pointed at another cluster takes over, if no client is connected at that moment."""

import os
import sys
import time

import rig

os.environ["BATON_PASSWORD"] = password = "0123456789abcdef0123456789abcdef"
ours, other = [rig.address(1)], [rig.address(2)]
for name, addrs in ("ours", ours), ("other", other):
    rig.serve(name, addrs[0])
    rig.must(addrs, "init", "--partitions", 4, "--copies", 1)
    rig.need(rig.settled(addrs), "a cluster did not form")
addr = rig.address(200)


def start(addrs):
    return rig.spawn("gateway", rig.BATON, "gateway", "--listen", addr, "--addr", addrs[0], "--handover", f"{rig.DIR}/h")


def login(to):
    conn = rig.Conn(to)
    conn("AUTH", password)
    return conn


old = start(ours)
rig.need(rig.until(lambda: rig.answers(addr, "AUTH", password), 10), "the gateway did not start")
client = login(addr)
client("SET", "seat", "ada")
if "--control" not in sys.argv:
    client.close()  # as PHP does after each page
time.sleep(0.2)
new = start(other)
rig.need(rig.until(lambda: old.poll() is not None or new.poll() is not None, 20), "neither gateway ended")
client = login(addr)
holder, sold = client.ask("GET", "seat"), client.ask("SET", "seat", "bob", "NX")
rig.finish(
    holder != b"ada",
    f"the {'old' if old.poll() is not None else 'new'} gateway ended; GET seat then gave {holder}, and SET seat bob NX {sold}",
)
