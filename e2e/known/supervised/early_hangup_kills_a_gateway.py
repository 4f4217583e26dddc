#!/usr/bin/env python3
"""A SIGHUP that passes the supervisor, as one to all of baton's processes does, reaches a gateway that has only just started."""

from popping import *
from rig import *

addrs = hosts(1)
cluster(addrs, partitions=PARTITIONS)
addr, supervisor = supervised(addrs)
(old,) = children(supervisor)
os.kill(old, signal.SIGKILL)
end = time.time() + 10
while not (new := set(children(supervisor)) - {old}):
    need(time.time() < end, "no gateway followed")
os.kill(new.pop(), signal.SIGHUP)
died = until(lambda: "signal: hangup" in log_of("gateway200"), 3)
finish(died, f"the new gateway {'died' if died else 'lived'}")
