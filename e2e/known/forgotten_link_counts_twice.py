"""A firewall ends a gateway's links without telling the node. PUBLISH then counts one subscriber twice."""

import contextlib
import socket
import time

import rig

addrs, inner = rig.hosts(1), rig.address(100)
pairs = rig.proxy(addrs[0], inner)
rig.serve("n0", inner, "--advertise", addrs[0])
rig.need(rig.until(lambda: rig.answers(addrs[0], "PING"), 20), "the node did not start")
rig.must(addrs, "init", "--partitions", 1)
gateway, _ = rig.gateway(addrs)
subscriber, publisher = rig.Conn(gateway), rig.Conn(gateway)
subscriber("SUBSCRIBE", "news")
rig.need(publisher("PUBLISH", "news", 1) == 1, "it was not counted at first")
for caller, _ in list(pairs):
    with contextlib.suppress(OSError):
        caller.shutdown(socket.SHUT_RDWR)
time.sleep(2)
count = publisher("PUBLISH", "news", 2)
rig.finish(count > 1, f"PUBLISH gave {count}")
