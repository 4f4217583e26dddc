#!/usr/bin/env python3
"""One connection is slow to move in a handover. A SCRIPT FLUSH on another leaves its scripts in place."""

from popping import *
from rig import *

addrs = hosts(1)
cluster(addrs, partitions=PARTITIONS)
addr, supervisor = supervised(addrs)
slow = Conn(addr)
sha = slow("SCRIPT", "LOAD", "return 1")
slow("MULTI")
supervisor.send_signal(signal.SIGUSR2)
need(until(lambda: "retired" in log_of("gateway200"), 30), "the old gateway did not retire")
Conn(addr)("SCRIPT", "FLUSH")
slow.ask("EVALSHA", sha, 0)
got = slow.ask("EXEC")
finish(got == [1], f"after the flush, EVALSHA gave {got}")
