#!/usr/bin/env python3
"""A gateway is replaced by a handover. A plain connection moves, but one with TLS is closed."""

import ssl

from popping import *
from rig import *

cert, flags = certificate()
addrs = hosts(1)
cluster(addrs, partitions=PARTITIONS)
addr, supervisor = supervised(addrs, *flags)
plain, secure = Conn(addr), encrypted(addr, ssl.create_default_context(cafile=cert))
secure("PING")
plain("PING")
(old,) = children(supervisor)
supervisor.send_signal(signal.SIGUSR2)
need(until(lambda: old not in children(supervisor), 60), "the old gateway did not end")
plain("PING")
with contextlib.suppress(OSError):
    secure.send(("PING",))
got = replies(secure, 1)
finish(not got, f"after the handover, a PING with TLS got {got or 'no reply'}")
