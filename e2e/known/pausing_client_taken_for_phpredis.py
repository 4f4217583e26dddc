"""Above database 0, a nameless client that pauses after its EXEC has met an outage is taken for phpredis."""

import signal
import time

import rig

addrs = rig.hosts(3)
nodes = rig.cluster(addrs)
conn = rig.Conn(rig.gateway(addrs)[0])
for command in ("SELECT", 1), ("INCR", "a"), ("MULTI",), ("INCR", "a"), ("INCR", "b"):
    conn(*command)
for node in nodes:
    node.send_signal(signal.SIGSTOP)
rig.need(isinstance(conn.ask("EXEC"), rig.Refused), "EXEC met no outage")
time.sleep(2)
reply = conn.ask("MULTI")
rig.finish(reply != b"OK", f"the next MULTI got {reply}")
