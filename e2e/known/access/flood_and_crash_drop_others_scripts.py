#!/usr/bin/env python3
"""One limited user loads 18 MB of scripts. A hidden crash then drops another's."""

import crashing
import rig

for i in range(300):
    crashing.a("SCRIPT", "LOAD", f"return {i}" + " " * 60000)
rig.need(crashing.b("SCRIPT", "EXISTS", crashing.sha) == [1], "the flood alone dropped it")
reply = crashing.run_after_a_crash()
rig.finish("NOSCRIPT" in str(reply), f"b got {reply!r}")
