#!/usr/bin/env python3
"""Clients pop large jobs through a gateway and do not read them. Over a minute later, another client's pop of a small job
in another queue is still refused. In the control they read their replies."""

import time

import cases
import rig

addrs = rig.hosts(1)
rig.cluster(addrs)
gateway = rig.gateway(addrs, "--buffer-limit", "128MiB")[0]
other, stalled = rig.Conn(gateway, 30), []
other("RPUSH", "small", *range(100))
for i in range(12):
    other("RPUSH", f"large{i}", bytes(12 << 20))
for i in range(12):
    stalled.append(rig.Conn(gateway, 30))
    stalled[-1].send(("LPOP", f"large{i}"))
    if cases.CONTROL:
        stalled[-1].read()
    time.sleep(0.2)
time.sleep(1)
began = time.time()
served = rig.until(lambda: not isinstance(other.ask("LPOP", "small"), rig.Refused), 65)
rig.finish(
    not served,
    f"after {time.time() - began:.0f} s, another client's LPOP gets {other.ask('LPOP', 'small')!r}, and its SET {other.ask('SET', 'k', 1)!r}",
)
