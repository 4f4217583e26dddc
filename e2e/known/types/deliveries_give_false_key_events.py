#!/usr/bin/env python3
"""A consumer reads or claims twice in a millisecond. Subscribers hear that its group was moved, or created.

The control waits between the commands.
"""

import sys
import time

import rig

addrs = rig.hosts(1)
rig.cluster(addrs)
app, subscriber = rig.Conn(addrs[0]), rig.Conn(addrs[0])
app("XGROUP", "CREATE", "jobs", "g", 0, "MKSTREAM")
app("XGROUP", "CREATECONSUMER", "jobs", "g", "c")
app.load(("XADD", "jobs", i, "job", i) for i in range(1, 21))
subscriber("SUBSCRIBE", "__keyspace@0__:jobs")
read = ("XREADGROUP", "GROUP", "g", "c", "COUNT", 1)
commands = [(*read, "NOACK", "STREAMS", "jobs", ">")] * 10 + [
    (*read, "STREAMS", "jobs", ">"),
    ("XCLAIM", "jobs", "g", "c", 0, 11, "LASTID", 12),
]
if "--control" in sys.argv:
    for command in commands:
        time.sleep(0.01)
        app(*command)
else:
    app.load(commands)
app("DEL", "jobs")
heard = [event.decode() for event in iter(lambda: subscriber.read()[2], b"del")]
rig.finish(heard, f"11 reads and a claim gave the events { ({event: heard.count(event) for event in heard}) }")
