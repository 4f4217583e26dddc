#!/usr/bin/env python3
"""A limited user fills a node, and another, who has no keys, gets OOM. In the control the first has a database with a limit."""

import guarded
import rig

addrs, front, _ = guarded.start("a data a-pw prefix=a:", "b data b-pw prefix=b:", nodes=1, node=("--memory-limit", "64MiB"))
a, b = guarded.login(front, "a"), guarded.login(front, "b")
if guarded.CONTROL:
    rig.must(addrs, "limit", 1, "32MiB")
    a("SELECT", 1)
stored = next((i for i in range(2000) if a.ask("SET", f"a:{i}", "x" * 65536) != b"OK"), 0)
rig.need(stored, "a could not fill the node")
reply = b.ask("SET", "b:1", 1)
rig.finish("OOM" in str(reply), f"after a had stored {stored // 16} MiB, b's first write got {reply}")
