#!/usr/bin/env python3
"""A node that returns after a trim keeps its old copy of a large database beside the new one, so the whole cluster answers OOM."""

from rig import *

LIMIT = 1024  # MiB
BOUND = LIMIT * 5 // 4 + 1024  # with the most working memory that docs/limits.md allows
FLAGS = "--memory-limit", f"{LIMIT}MiB", "--history-budget", "128MiB"

addrs = hosts(3)
nodes = cluster(addrs, *FLAGS)
front, _ = gateway(addrs, "--timeout", "5s")
c = Conn(front, 60)
c("SELECT", 1)
value = os.urandom(1 << 20)
for i in range(LIMIT * 84 // 100):
    c("SET", i, value)
full = max(n["memory_bytes"] for n in status(addrs)["nodes"]) * 100 // (LIMIT << 20)
need(full < 89, f"the nodes are {full}% full")


def history():
    reply = next(r for addr in addrs[:2] if isinstance(r := Conn(addr).ask("CHANGES.LOG", 16), list))
    return dict(zip(reply[::2], reply[1::2]))


kill(nodes[2])
c("SET", 0, value)
missed = history()[b"saved"]
if "--control" in sys.argv:
    time.sleep(12)
else:  # the data stays the same size
    while history()[b"trimmed"] <= missed:
        for i in range(20):
            c("SET", i, value)
time.sleep(2)

refusals = []


def sell():
    own = Conn(front, 60)
    for i in itertools.count():
        if isinstance(reply := own.ask("SET", f"seat:{i % 100}", "ada"), Refused):
            refusals.append((time.time(), str(reply)))
        time.sleep(0.01)


background(sell)
time.sleep(1)
need_luck(not refusals, "writes were refused before the node returned")
nodes[2] = serve("n2", addrs[2], *FLAGS)
need(settled(addrs, 60), "the node did not come back")
peak = peak_mib(nodes[2])
lasted = f" over {refusals[-1][0] - refusals[0][0]:.1f} s ({refusals[0][1][:40]})" if refusals else ""
finish(
    refusals or peak > BOUND,
    f"keys take {full}% of the limit; {len(refusals)} writes to database 0 were refused{lasted}; the node took {peak} MiB, and its bound is {BOUND}",
)
