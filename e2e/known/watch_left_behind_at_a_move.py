"""redis-py's cluster client sends WATCH, and the partition moves. Its transaction then overwrites another client's write."""

import redis
import rig

addrs = rig.hosts(3)
rig.cluster(addrs, partitions=1)
old = rig.active(addrs)
new = (old + 1) % 3
pipeline = redis.RedisCluster(addrs[old].split(":")[0], rig.PORT).pipeline(transaction=True)
pipeline.watch("seat")
rig.must(addrs, "move", 0, f"n{new}")
other = rig.Conn(addrs[new])
try:
    rig.need(pipeline.get("seat") is None, "the seat was taken")
    rig.need(other("SET", "seat", "bob", "NX") == b"OK", "bob got no seat")
    pipeline.multi()
    pipeline.set("seat", "ada")
    pipeline.execute()
except redis.WatchError:
    rig.finish(False, "the transaction was aborted")
seat = other("GET", "seat")
rig.finish(seat != b"bob", f"bob was given the seat, and it holds {seat}")
