#!/usr/bin/env python3
"""Redis 8.8's VADD and VREM are not in @write, so the lock lets them through, and the way back vouches for a Redis that differs."""

import cutover
import rig

addrs = rig.hosts(3)
rig.cluster(addrs)
baton = rig.Conn(rig.gateway(addrs)[0])
redis = cutover.Redis("Redis")
redis.conn("SET", "old", 1)
importing = cutover.start_import(addrs, redis, "--seal")
redis.lock()
if cutover.CONTROL:
    redis.conn("ACL", "SETUSER", "default", "-vadd", "-vrem", "-vsetattr")
code, said = cutover.end_import(importing, redis)
if code != 0:
    rig.finish(False, f"the import refused this lock: {said}")
added = [redis.conn.ask("VADD", key, "VALUES", 2, 1, 2, "seat") == 1 for key in ("kept", "replaced")]
baton("SET", "replaced", 1)
code, said = cutover.catch_up(addrs, redis)
types = [redis.conn("TYPE", key).decode() for key in ("kept", "replaced")]
rig.finish(
    any(added) and code == 0, f"the locked user made {sum(added)} vector sets; the way back exited with {code}; their types are now {types}"
)
