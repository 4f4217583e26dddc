#!/usr/bin/env python3
"""A Redis stream has a value of 16,378 bytes. Its DUMP is malformed, and crashes the Valkey or Redis that restores and reads it."""

import os
import sys

import rig

addrs = rig.hosts(1)
rig.cluster(addrs)
app = rig.Conn(addrs[0])
for _ in range(2):
    app("XADD", "orders", "*", "body", b"x" * (16377 if "--control" in sys.argv else 16378), "from", "ada")
payload, entries = app("DUMP", "orders"), app("XRANGE", "orders", "-", "+")

redis = rig.address(202)
rig.spawn(
    "redis",
    os.environ["REDIS_SERVER"],
    "--bind",
    redis.split(":")[0],
    "--port",
    rig.PORT,
    "--dir",
    rig.DIR,
    "--save",
    "",
    "--protected-mode",
    "no",
)
rig.need(rig.until(lambda: rig.answers(redis, "PING"), 20), "Redis did not start")


def outcome(addr):
    try:
        conn = rig.Conn(addr)
        conn("RESTORE", "orders", 0, payload)
        return "has the entries" if conn("XRANGE", "orders", "-", "+") == entries else "has other entries"
    except rig.Refused as error:
        return f"said {error}"
    except OSError:
        return "crashed"


seen = outcome(rig.valkey()[0]), outcome(redis)
rig.finish(set(seen) != {"has the entries"}, "Valkey {}, and Redis {}".format(*seen))
