"""Two actives each take a large write that fits in a small replica, at the same moment. Together those pass its limit."""

import time

import rig

addrs = rig.hosts(3)
for i, limit in enumerate(("1GiB", "1GiB", "128MiB")):
    rig.serve(f"n{i}", addrs[i], "--memory-limit", limit)
rig.must(addrs, "init", "--partitions", 4)
rig.need(rig.settled(addrs), "the cluster did not form")
time.sleep(1)
script = "local empty = {} for i = 1, 5000 do empty[i] = '' end for i = 1, 800 do redis.call('RPUSH', KEYS[1], unpack(empty)) end"
partition_of = {rig.active(addrs, p): p for p in range(4)}
conns = [rig.Conn(addr, 60) for addr in addrs[:2]]
for node, conn in enumerate(conns):
    conn.send(("EVAL", script, 1, rig.key_of(partition_of[node], 4)))
taken = sum(not isinstance(conn.read(), rig.Refused) for conn in conns)
time.sleep(5)
held = next(n["memory_bytes"] for n in rig.status(addrs)["nodes"] if n["name"] == "n2") >> 20
rig.finish(held > 128 + 32, f"{taken} of 2 writes were taken, and a node with a limit of 128 MiB holds {held}")
