#!/usr/bin/env python3
"""A gateway crashes while `WATCH a b` waits for b's partition, and `GET a` behind it has its reply.
The successor watches afresh but repeats the old reply, so EXEC overwrites another client's acknowledged write."""

import signal
import sys
import time

import hidden
import rig

control = "--control" in sys.argv
addrs = rig.hosts(4)
nodes = rig.cluster(addrs)
addr, supervisor = hidden.gateway(addrs)
other = rig.Conn(rig.gateway(addrs, host=202)[0])
lost, ran, rounds = [], 0, 5
for _ in range(rounds):
    rig.need(rig.settled(addrs), "the cluster did not settle")
    partitions = rig.status(addrs)["partitions"]
    slow = partitions[0]["active"]
    apart = next(p for p, e in enumerate(partitions) if f"'{slow}'" not in str(e))
    a, b = rig.key_of(apart, 16), rig.key_of(0, 16)
    client = rig.Conn(addr)
    client("MSET", a, 100, b, 100)
    pids = hidden.children(supervisor)

    node = nodes[int(slow[1:])]
    node.send_signal(signal.SIGSTOP)  # a hiccup of b's node, too short for a failover
    client.send(("WATCH", a, b), ("GET", a))
    time.sleep(0.01)
    rig.need(other("INCRBY", a, 50) == 150, "the other client's write failed")
    if not control:
        hidden.crash(pids)
    node.send_signal(signal.SIGCONT)
    try:
        watched, value = client.read(), client.read()
        if watched != b"OK" or not isinstance(value, bytes):
            continue
        client.send(("MULTI",), ("SET", a, int(value) - 1), ("INCR", b), ("EXEC",))
        reply = [client.read() for _ in range(4)][-1]
    except OSError:  # closing the connection is allowed
        continue
    finally:
        time.sleep(1.2)
    ran += 1
    if isinstance(reply, list) and other("GET", a) != b"149":
        lost.append(f"GET gave {int(value)}, INCRBY 50 was acknowledged, EXEC gave {reply}, and the key is {int(other('GET', a))}")
rig.finish(
    lost,
    f"{len(lost)} of {rounds} watched transactions overwrote another client's write ({ran} got to EXEC)"
    + "".join(f": {x}" for x in lost[:1]),
)
