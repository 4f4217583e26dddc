#!/usr/bin/env python3
"""A password is a phrase of over 32 characters. Guesses of that length are never slowed. In the control it is shorter."""

import os

import guarded
import rig

stem = "correct-horse-" if guarded.CONTROL else "correct-horse-battery-staple-number-"
os.environ["BATON_PASSWORD"] = f"{stem}500"
addrs = rig.hosts(1)
rig.cluster(addrs, partitions=1)
replies = [rig.Conn(addrs[0]).ask("AUTH", f"{stem}{guess}") for guess in range(501)]
rig.finish(replies[-1] == b"OK", f"after 500 wrong guesses, the right one got {replies[-1]}")
