"""Thousands of consumers read old history from one saturated node. A READ waits for its turn for longer than 5 s."""

import resource
import selectors
import time

import rig

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
addrs = rig.hosts(1)
rig.cluster(addrs, partitions=1)
rig.Conn(addrs[0], 60).load(("SET", f"k{i % 1000}", "x" * 300) for i in range(600_000))
time.sleep(6)  # so that reading those is a backfill
rig.spawn("bench", rig.BATON, "bench", "onsale", "--addr", addrs[0], "--duration", "90s", "--keys", 10_000, "--consumers", 0)
readers, asked, longest = selectors.DefaultSelector(), {}, 0
for _ in range(4000):
    conn = rig.Conn(addrs[0], 60)
    conn("CHANGES.OPEN", 0, "START", "PREFIX", "none")
    readers.register(conn.sock, selectors.EVENT_READ, conn)
ready, end = [key.data for key in readers.get_map().values()], time.time() + 40
while time.time() < end and longest <= 5:
    for conn in ready:
        conn.send(("CHANGES.READ",))
        asked[conn] = time.time()
    ready = [key.data for key, _ in readers.select(1)]
    for conn in ready:
        conn.read()
        del asked[conn]
    longest = max(longest, time.time() - min(asked.values(), default=time.time()))
rig.finish(longest > 5, f"the longest wait for a READ was {longest:.1f} s")
