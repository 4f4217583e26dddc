"""A connection's first SUBSCRIBE meets an outage. It is closed with no reply, so its client is not told why."""

import contextlib

import rig

addrs = rig.hosts(1)
[node] = rig.cluster(addrs, partitions=1)
gateway, _ = rig.gateway(addrs)
rig.need(rig.answers(gateway, "SUBSCRIBE", "news"), "nobody can subscribe")
rig.kill(node)
reply = None
with contextlib.suppress(OSError):
    reply = rig.Conn(gateway).ask("SUBSCRIBE", "news")
rig.finish(reply is None, f"the reply to SUBSCRIBE was {reply}")
