#!/usr/bin/env python3
"""A hidden crash applies one connection's pipelined writes to one key out of order, if the node had yet to run them."""

import time

import rig
from supervised import CONTROL, Gateway

addrs = rig.hosts(3)
rig.cluster(addrs, "--workers", 2, partitions=4)
gateway = Gateway(addrs, "--hide-crashes")
for attempt in range(15):
    key = f"{{{rig.key_of(0, 4)}}}{attempt}"
    client, other = rig.Conn(gateway.addr), rig.Conn(addrs[rig.active(addrs)])
    client.load(("INCR", key + "warm") for _ in range(2000))
    gateway.grow_up()
    # Another client's script of about 0.3 s keeps the writes waiting on the node.
    other.send(("EVAL", "for i=1,300000 do redis.call('INCR',KEYS[1]) end", 1, key + "other"))
    time.sleep(0.02)
    client.send(*[("RPUSH", key, i) for i in range(300)])
    time.sleep(0.01)
    if not CONTROL:
        gateway.kill()
        gateway.await_next()
    other.read()
    try:
        replies = [client.read() for _ in range(300)]
    except ConnectionError:
        continue
    stored = [int(e) for e in client("LRANGE", key, 0, -1)]
    if stored != sorted(stored):
        starts = [b for a, b in zip([-2, *stored], stored) if b != a + 1]
        ends = [a for a, b in zip(stored, [*stored[1:], -2]) if b != a + 1]
        acknowledged = sum(isinstance(r, int) for r in replies)
        rig.finish(
            True,
            f"RPUSH 0..299 in one pipeline, {acknowledged} acknowledged, left the list as "
            + " ".join(f"{a}..{b}" for a, b in zip(starts, ends)),
        )
rig.finish(False, "15 pipelines kept their order")
