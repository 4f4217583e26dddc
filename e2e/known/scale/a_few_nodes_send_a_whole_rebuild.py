#!/usr/bin/env python3
"""Among 30 nodes with equal networks, only the actives send a lost node's copies, so one sends a third of them while most networks stand idle."""

from fleet import *
from rig import *

COUNT, KBIT, EACH = 30, 100_000, 3_000_000
in_memory(sparse=True)
form(COUNT, "--rebuild-after", "3s", "--failure-timeout", "300ms")
gate, _ = gateway([addr(0), addr(1), addr(2)])
s, keys = look(), keys_of(1024)


def shares(name):
    """How many of a node's partitions each other node will be the active of, and how many hold one."""
    rows = [[n for n in p["plan"] if n != name] for p in s["partitions"] if name in p["plan"]]
    return collections.Counter(row[0] for row in rows), {n for row in rows for n in row}


names = [n["name"] for n in s["nodes"] if n["name"] != s["controller"]]
lost = (min if CONTROL else max)(names, key=lambda name: max(shares(name)[0].values()))
held = [p["id"] for p in s["partitions"] if lost in p["plan"]]
Conn(gate, 60).load(("SET", f"{{{keys[p]}}}{i}", os.urandom(10000)) for p in held for i in range(EACH // 10000))
need(calm(COUNT), "it did not settle")
narrow({i: KBIT for i in nodes})
began = time.time()
kill(nodes[number(lost)])
need(until(lambda: events(began, "node is away"), 10), "it was not given up")
began = events(began, "node is away")[0]["t"]
need(until(lambda: all(len(p["replicas"]) >= 2 for p in look()["partitions"]), 80), "it was not rebuilt")
took = time.time() - began
classes = subprocess.run("tc -s class show dev lo", shell=True, capture_output=True, text=True, check=True).stdout
sent = sorted((round(int(b) / 1e6) for b in re.findall(r"Sent (\d+) bytes", classes)), reverse=True)
show(began, "node is", 12)
limit = len(held) * EACH / (6 * KBIT * 125)
finish(
    took > 1.6 * limit,
    f"{len(held) * EACH // 10**6} MB took {took:.1f} s, where six senders need {limit:.1f} s; the busiest nodes sent {sent[:8]} MB, and {len(shares(lost)[1])} held a copy",
)
