#!/usr/bin/env python3
"""A hidden crash closes a connection whose small transactions overlap, as on one that callers share, and leaves them in doubt."""

import time

import rig
from supervised import CONTROL, Gateway

AT_ONCE = 200
addrs = rig.hosts(3)
rig.cluster(addrs)
gateway = Gateway(addrs, "--hide-crashes")
client = rig.Conn(gateway.addr)
keys = [rig.key_of(p, 16) for p in range(16)]
sent = answered = 0


def read():
    global answered
    try:
        while [client.read() for _ in range(3)]:
            answered += 1
    except ConnectionError:
        pass


reader = rig.background(read)
for attempt in range(10):
    began = time.time()
    while time.time() - began < 1.5:
        if sent - answered < AT_ONCE:
            write = ("SET", keys[sent % 16], "x" * 1000)
            client.send(*([("PING",), write, ("PING",)] if CONTROL else [("MULTI",), write, ("EXEC",)]))
            sent += 1
        time.sleep(0.00002)
    gateway.kill()
    gateway.await_next()
    rig.need(rig.until(lambda sent=sent: answered == sent or not reader.is_alive(), 10), "there was no answer")
    if not reader.is_alive():
        rig.finish(
            True,
            f"never over {AT_ONCE} writes of 1 KB were unanswered, but kill {attempt + 1} closed the connection with {sent - answered} in doubt",
        )
rig.finish(False, "the connection was kept through 10 kills")
