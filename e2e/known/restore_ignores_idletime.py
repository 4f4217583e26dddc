#!/usr/bin/env python3
"""RESTORE accepts IDLETIME and ignores it, so a cache takes the key for one that has just been used."""

from rig import *


def idle_time(addr):
    conn = Conn(addr)
    conn("SELECT", 1)
    conn("SET", "model", "x")
    conn("RESTORE", "page", 0, conn("DUMP", "model"), "IDLETIME", 1000)
    return conn("OBJECT", "IDLETIME", "page")


addrs = hosts(3)
cluster(addrs)
must(addrs, "limit", 1, "64MiB", "--evict", "allkeys-lru")
ours, theirs = idle_time(gateway(addrs)[0]), idle_time(valkey()[0])
need(theirs >= 1000, f"Valkey gave {theirs}")
finish(ours < 1000, f"the key has been idle for {ours} s; with Valkey, {theirs} s")
