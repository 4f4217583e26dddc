"""A transaction across partitions deletes a hash in which two million fields have just fallen due. The gateway times it out."""

import time

import rig

FIELDS = 2_000_000
addrs = rig.hosts(1)
rig.cluster(addrs, "--memory-limit", "1GiB", partitions=2)
node, conn = rig.Conn(addrs[0], 60), rig.Conn(rig.gateway(addrs)[0], 60)
seats, count = rig.key_of(0, 2), rig.key_of(1, 2)
node("HSET", seats, "kept", 1)
due = time.time() + 75
for first in range(0, FIELDS, 1000):
    node("HSETEX", seats, "PXAT", int(due * 1000), "FIELDS", 1000, *(x for i in range(first, first + 1000) for x in (i, 1)))
rig.need(time.time() < due, "loading took too long")
time.sleep(due + 0.05 - time.time())
conn.load([("MULTI",), ("DEL", seats), ("INCR", count)])
reply = conn.ask("EXEC")
rig.finish(isinstance(reply, rig.Refused), f"EXEC gave {str(reply)[:60]} after {time.time() - due:.1f} s")
