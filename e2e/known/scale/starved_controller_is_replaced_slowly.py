#!/usr/bin/env python3
"""The controller of 104 loaded nodes on two cores is killed. The election and two commits take its successor over 5 s."""

from fleet import *
from rig import *

cores = sorted(os.sched_getaffinity(0))
need(len(cores) >= 3, "it needs three cores")
in_memory(sparse=True)
form(104, "--log-level", "debug", partitions=4096, seconds=100)
flat_out = ("--keys", 20000, "--duration", "200s", "--connections", 208, "--pipeline", 32, "--zipf", 0, "--threads", 1, "--timeout", "60s")
if not CONTROL:  # which leaves the nodes idle
    spawn("load", "taskset", "-c", cores[2], BATON, "bench", "kv", "--addr", addr(5), *flat_out)
    time.sleep(3)
    for thread in [int(t) for p in nodes.values() for t in os.listdir(f"/proc/{p.pid}/task")]:
        with rig.contextlib.suppress(OSError):
            os.sched_setaffinity(thread, cores[:2])
    for _ in range(2):
        spawn("hog", "taskset", "-c", f"{cores[0]},{cores[1]}", "sh", "-c", "while :; do :; done")
os.sched_setaffinity(0, cores[2:])
time.sleep(8)
lost = events(0, "is the controller")[-1]["by"]
began = time.time()
kill(nodes[number(lost)])


def failed_over():
    time.sleep(1)
    return [e for e in events(began, "changing roles") if lost in e.get("down", "").split(",")]


done = until(failed_over, 50)
show(began, "won an|is the controller|node is down|changing roles", 40)
wins = [f"term {e['term']} at {e['t'] - began:.0f} s" for e in events(began, "won an election")]
verdicts = sum(e["peer"] == lost for e in events(began, "node is down"))
took = done[0]["t"] - began if done else time.time() - began
finish(
    took > 5,
    f"its partitions were {'' if done else 'not '}failed over after {took:.1f} s; {verdicts} successors declared it down; elections won: {wins}",
)
