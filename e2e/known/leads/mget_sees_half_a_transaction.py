#!/usr/bin/env python3
"""With no fault, a bare MGET through a gateway sees half of a transaction, and two bare MSETs leave a mixture for good.
The control puts each in a MULTI."""

import threading
import time

import cases
import rig

addrs = rig.hosts(3)
rig.cluster(addrs)
gateway = rig.gateway(addrs)[0]
apart = next(p for p in range(16) if rig.active(addrs, p) != rig.active(addrs, 0))
a, b = rig.key_of(0, 16), rig.key_of(apart, 16)


def atomically(conn, *commands):
    conn.send(("MULTI",), *commands, ("EXEC",))
    reply = [conn.read() for _ in range(len(commands) + 2)][-1]
    rig.need(isinstance(reply, list), f"EXEC got {reply}")
    return reply[0]


def bare(conn, *command):
    return atomically(conn, command) if cases.CONTROL else conn(*command)


def transfer():
    conn = rig.Conn(gateway)
    while time.time() < end:
        atomically(conn, ("DECR", a), ("INCR", b))


reader, sums, end = rig.Conn(gateway), [], time.time() + 8
reader("MSET", a, 0, b, 0)
thread = rig.background(transfer)
other = rig.gateway(addrs, host=201)[0]
reader = rig.Conn(other)
while time.time() < end:
    sums.append(sum(map(int, bare(reader, "MGET", a, b))))
thread.join()

writers, both, mixed = [rig.Conn(gateway), rig.Conn(other)], threading.Barrier(2), 0
for _ in range(500):
    for thread in [
        rig.background(lambda i: (both.wait(), bare(writers[i], "MSET", *((a, i, b, i) if i else (b, i, a, i)))), i) for i in (0, 1)
    ]:
        thread.join()
    mixed += reader("GET", a) != reader("GET", b)
torn = sum(map(bool, sums))
rig.finish(torn or mixed, f"{torn} of {len(sums)} MGETs saw half a transfer, and {mixed} of 500 pairs of MSETs left a mixture")
