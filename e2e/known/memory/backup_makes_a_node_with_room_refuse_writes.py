#!/usr/bin/env python3
"""While a backup runs, updates of a database's hashes get OOM on a node whose keys take 75% of its memory-limit."""

import shutil

from rig import *

LIMIT, COUNT, CLIENTS = 2048, 392_000, 8

addrs = hosts(1)
cluster(addrs, "--memory-limit", f"{LIMIT}MiB", "--history-budget", "8GiB", "--workers", 2)


def connect(database):
    c = Conn(addrs[0], 60)
    c("SELECT", database)
    return c


def used():
    return status(addrs)["nodes"][0]["memory_bytes"] * 100 // (LIMIT << 20)


c = connect(1)
fields = encode([x for i in range(8) for x in (f"f{i}", "v" * 480)]).removeprefix(b"*16\r\n")
for first in range(0, COUNT, 1000):
    c.sock.sendall(b"".join(b"*18\r\n$4\r\nHSET\r\n$8\r\n%08d\r\n%s" % (first + i, fields) for i in range(1000)))
    need(c.file.read(4000) == b":8\r\n" * 1000, "a key was refused")
c.load(("HSET", b"%08d" % i, "seen", 0) for i in range(COUNT))
must(addrs, "backup", f"{DIR}/earlier")  # so that the node owes no snapshot of its own, which would do the same
shutil.rmtree(f"{DIR}/earlier")
time.sleep(2)
before = used()
need_luck(before < 80, f"the node is {before}% full")
refusals, done = {0: [], 1: []}, threading.Event()


def update(n):
    """Changes one digit in each hash, again and again."""
    own = connect(1)
    keys = range(n, COUNT, CLIENTS)
    parts = [keys[at : at + 500] for at in range(0, len(keys), 500)]
    batches = [[encode(*[("HSET", b"%08d" % i, "seen", digit) for i in part]) for part in parts] for digit in (1, 2)]
    for commands, part in itertools.cycle([pair for batch in batches for pair in zip(batch, parts)]):
        own.sock.sendall(commands)
        refusals[1] += [line for _ in part if (line := own.file.readline()).startswith(b"-")]
        if done.is_set():
            return


def sell():
    own = connect(0)
    while not done.wait(0.01):
        if isinstance(reply := own.ask("SET", "seat", "ada"), Refused):
            refusals[0].append(reply)


threads = [background(update, n) for n in range(CLIENTS)] + [background(sell)]
time.sleep(5)
need_luck(not refusals[0] + refusals[1], "writes were refused before the backup")
if "--control" in sys.argv:
    time.sleep(15)
else:
    must(addrs, "backup", f"{DIR}/backup")
done.set()
for thread in threads:
    thread.join()
time.sleep(2)
finish(
    refusals[0] or refusals[1],
    f"keys took {before}% of the limit before and {used()}% after; {len(refusals[1])} writes to database 1 and "
    f"{len(refusals[0])} to database 0 were refused {[str(r)[:40] for r in refusals[0][:1]]}",
)
