#!/usr/bin/env python3
"""One XADD of 4,000 fields ends the way back for good, with half a transaction in Redis. The control has 3,900."""

import cutover
import rig

addrs, baton = cutover.cluster()
redis = cutover.Redis("Valkey")
redis.conn.load([("XADD", "{a}log", "*", "f", "v"), ("MSET", "{a}from", 100, "{a}to", 0)])
cutover.seal(addrs, redis)
fields = 3900 if cutover.CONTROL else 4000
baton.load([("MULTI",), ("DECRBY", "{a}from", 10), ("XADD", "{a}log", "*", *range(2 * fields)), ("INCRBY", "{a}to", 10), ("EXEC",)])
code, said = cutover.catch_up(addrs, redis)
rig.finish(
    code != 0 or cutover.verify(addrs, redis)[0] != 0,
    f"the two counts in Valkey are {redis.conn('MGET', '{a}from', '{a}to')}; exit {code}: {said}",
)
