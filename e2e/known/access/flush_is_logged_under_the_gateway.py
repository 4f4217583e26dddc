#!/usr/bin/env python3
"""A client flushes database 1 through a gateway. No audit trail has that client's address."""

from rig import *

addrs = hosts(1)
cluster(addrs, partitions=1)
client = Conn(gateway(addrs)[0])
client("SELECT", 1)
client("SET", "k", 1)
client("FLUSHDB")
need(until(lambda: "command=flushdb" in log_of("n0"), 10), "the flush was not logged")
own = "{}:{}".format(*client.sock.getsockname())
named = until(lambda: own in log_of("n0") + log_of("gateway200"), 2)
finish(not named, f"the client's address is {'in a log' if named else 'in no log'}")
