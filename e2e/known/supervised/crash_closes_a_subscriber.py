#!/usr/bin/env python3
"""A supervised gateway crashes. A plain connection is kept, but a subscriber is closed."""

from popping import *
from rig import *

addrs = hosts(1)
cluster(addrs, partitions=PARTITIONS)
addr, supervisor = supervised(addrs)
plain, subscriber = Conn(addr), Conn(addr)
subscriber("SUBSCRIBE", "news")
crash(addr, supervisor)
plain("PUBLISH", "news", "sold out")
got = replies(subscriber, 1)
finish(not got, f"after the crash, the subscriber got {got or 'nothing, and was closed'}")
