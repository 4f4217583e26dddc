#!/usr/bin/env python3
"""A hidden crash brings back a script that had been flushed."""

import crashing
import rig

crashing.b("SCRIPT", "FLUSH")
rig.need(crashing.b("SCRIPT", "EXISTS", crashing.sha) == [0], "it was not flushed")
reply = crashing.run_after_a_crash()
rig.finish(reply == 5, f"b got {reply!r}")
