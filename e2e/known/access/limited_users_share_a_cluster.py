#!/usr/bin/env python3
"""A limited user counts another's keys, and finds its scripts."""

import guarded
import rig

_, front, _ = guarded.start("a data a-pw prefix=a:", "b data b-pw prefix=b:", nodes=1)
a, b = guarded.login(front, "a"), guarded.login(front, "b")
b("SET", "b:1", 1)
count, known = a("DBSIZE"), a("SCRIPT", "EXISTS", b("SCRIPT", "LOAD", "return 1"))[0]
rig.finish(count or known, f"a counted {count} key and {known} script of b's")
