#!/usr/bin/env python3
"""A limited user counts another's keys, finds its scripts, and gets its messages refused by subscribing to many patterns."""

import guarded
import rig

_, front, _ = guarded.start("a data a-pw prefix=a:", "b data b-pw prefix=b:", nodes=1)
a, b = guarded.login(front, "a"), guarded.login(front, "b")
b("SET", "b:1", 1)
count, known = a("DBSIZE"), a("SCRIPT", "EXISTS", b("SCRIPT", "LOAD", "return 1"))[0]
a("PSUBSCRIBE", *(f"a:*{i}*" for i in range(4000)))
reply = b.ask("PUBLISH", "b:" + "x" * 2000, 1)
rig.finish(count or known or isinstance(reply, rig.Refused), f"a counted {count} key and {known} script of b's, whose PUBLISH got {reply}")
