#!/usr/bin/env python3
"""A busy node gets five times slower in pauses of 15 ms, keeps its roles, and the writes that gateways had queued at it are left in doubt."""

import random

from fleet import *
from rig import *

GATEWAYS, CONNECTIONS, BATCH = 64, 8, 16
SCRIPT = "local i = 0 while i < 5000 do i = i + 1 end return redis.call('INCR', KEYS[1])"  # so that a light load keeps the node busy
cores = sorted(os.sched_getaffinity(0))
need(len(cores) >= 3, "it needs three cores")
in_memory()
os.sched_setaffinity(0, cores[1:])
form(4, zone=lambda i: None, before=lambda i: ("taskset", "-c", cores[0]) if i == 3 else ())
keys = keys_of(1024)
keys = [keys[p["id"]] for p in look()["partitions"] if p["active"] == "n3"]
gates = [gateway([addr(0), addr(1)], host=100 + g)[0] for g in range(GATEWAYS)]
(sha,) = {Conn(g)("SCRIPT", "LOAD", SCRIPT) for g in gates}
got = collections.defaultdict(collections.Counter)


def client(gate):
    conn = Conn(gate, 60)
    batches = [encode(*[("EVALSHA", sha, 1, random.choice(keys)) for _ in range(BATCH)]) for _ in range(4)]
    time.sleep(max(0, start_at - time.time()) + 3 * random.random())
    while time.time() < slow_at + 9:
        conn.sock.sendall(random.choice(batches))
        kinds = [str(reply).split()[0] if isinstance(reply := conn.read(), Refused) else "ok" for _ in range(BATCH)]
        got[int((time.time() - slow_at) // 1)].update(kinds)


start_at = time.time() + 2
slow_at = start_at + 7
clients = [background(client, g) for g in gates * CONNECTIONS]
time.sleep(slow_at - time.time())
if not CONTROL:
    stutter(3, 0.015, 0.003, ("taskset", "-c", cores[0]))
for thread in clients:
    thread.join()
for second in sorted(got):
    print(second, dict(got[second]))
need_luck(not any(got[second]["UNKNOWN"] for second in got if second < 0), "writes were in doubt before the fault")
doubts = {second: got[second]["UNKNOWN"] for second in sorted(got) if got[second]["UNKNOWN"]}
rates = [sum(got[second]["ok"] for second in span) // 3 for span in (range(-3, 0), range(5, 8))]
moved = len(events(slow_at, "much slower|node is down"))
finish(
    doubts,
    f"{sum(doubts.values())} writes were left in doubt, by second {doubts}; it served {rates[0]} a second, then {rates[1]}, and was found slow or down {moved} times",
)
