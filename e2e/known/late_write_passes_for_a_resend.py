"""The late part of a direct pipeline equals a command that another connection of its host has had refused. It passes for a resend, and overtakes."""

import time

import rig

addrs = rig.hosts(4)
nodes = rig.cluster(addrs, partitions=64)
for node in nodes[3], nodes[2]:
    rig.kill(node)
    time.sleep(3)
keys = [rig.key_of(p, 64) for p in range(64)]
good = next((key for key in keys if rig.Conn(addrs[0]).ask("GET", key) is None), None)
down = next((key for key in keys if "no active" in str(rig.Conn(addrs[0]).ask("GET", key))), None)
rig.need(good and down, "the node does not have one partition that serves and one that is down")
other, conn, writes = rig.Conn(addrs[0]), rig.Conn(addrs[0]), [("SET", good, 1), ("SET", good, 2)]
for c, write in (other, writes[1]), (conn, writes[0]):
    c.send(("SET", down, 1), write)
    rig.need(all(isinstance(c.read(), rig.Refused) for _ in range(2)), "the writes were not refused")
time.sleep(0.2)
late = conn.ask(*writes[1])
conn.load(writes if isinstance(late, rig.Refused) else writes[:1])
value = conn("GET", good)
rig.finish(value != b"2", f"the late write got {late}, and after the resend the key is {value}")
