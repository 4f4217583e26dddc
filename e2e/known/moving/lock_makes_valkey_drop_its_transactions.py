#!/usr/bin/env python3
"""After the manual's cutover, a clean restart of a Valkey with an append-only file drops every transaction and script in it.

The control lifts the lock from the file of settings before the restart, and sets it again afterwards.
"""

from pathlib import Path

import cutover
import rig

addrs = rig.hosts(3)
rig.cluster(addrs)
baton = rig.Conn(rig.gateway(addrs)[0])
redis = cutover.Redis("Valkey", "appendonly yes", "appendfsync always")
for n in range(100):
    redis.conn.load([("SET", f"plain{n}", n), ("MULTI",), ("HSET", f"cart{n}", "seat", n), ("EXPIRE", f"cart{n}", 9999), ("EXEC",)])

importing = cutover.start_import(addrs, redis, "--seal")
redis.lock()
code, said = cutover.end_import(importing, redis)
if code != 0:
    rig.finish(False, f"the import refused this lock: {said}")
redis.conn("CONFIG", "REWRITE")
baton.load(("SET", f"new{n}", n) for n in range(100))
code, said = cutover.catch_up(addrs, redis)
rig.need(code == 0 and cutover.verify(addrs, redis)[0] == 0, f"the way back failed: {said}")

rig.need(rig.stop(redis.process) == 0, "Valkey did not stop cleanly")
if cutover.CONTROL:
    settings = Path(redis.dir, "redis.conf").read_text()
    with open(f"{redis.dir}/redis.conf", "w") as file:
        file.write(settings.replace(" -@write", ""))
redis.start()
redis.lock()
left = {name: len(redis.conn("KEYS", f"{name}*")) for name in ("plain", "cart", "new")}
said = cutover.catch_up(addrs, redis)[1]
rig.finish(sum(left.values()) < 300, f"of 100 keys each, Valkey has {left} after a clean restart; {said}")
