#!/usr/bin/env python3
"""With no fault, a standby falls far behind an on-sale whose changes would fill under half of the shipper's link."""

from lagging import *
from rig import *

primary("--copies", 1, "--min-copies", 1)  # so that four cores carry both regions
# The changes are about 13 MB a second.
_, shipper = standby(**delay(lambda addr: 0.07 if addr in WEST else 0.006, math.inf if CONTROL else 30e6))
load = onsale(150000, 60, "--keys", 20000)
time.sleep(5)
began, count = time.time(), changes()
time.sleep(25)
ages = [time.sleep(0.3) or standby_age() or 99 for _ in range(10)]
need(load.poll() is None, "the load ended")
finish(
    min(ages) > 3,
    f"after 30 s at {(changes() - count) / (time.time() - began):.0f} changes a second, the mark was {min(ages):.1f} to {max(ages):.1f} s old",
)
