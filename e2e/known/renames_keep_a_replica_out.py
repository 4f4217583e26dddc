"""A replica that was stopped for a few seconds stays out long afterwards, while one client renames a large sorted set."""

import itertools
import random
import time

import rig

addrs = rig.hosts(3)
flags = ("--history-budget", "512MiB")
nodes = rig.cluster(addrs, *flags, partitions=1)
active = rig.active(addrs)
replica = (active + 1) % 3
conn = rig.Conn(addrs[active], 60)
conn.load(("ZADD", "{t}a", random.randrange(10**6), f"member:{i}") for i in range(100_000))


def rename():
    for names in itertools.cycle([("{t}a", "{t}b"), ("{t}b", "{t}a")]):
        conn.ask("RENAME", *names)


rig.background(rename)
rig.stop(nodes[replica])
time.sleep(8)
rig.serve(f"n{replica}", addrs[replica], *flags)
began = time.time()
back = rig.until(lambda: rig.baton(addrs, "status").stdout.startswith("healthy"), 30)
rig.finish(not back, f"the replica was {'back' if back else 'still out'} after {time.time() - began:.0f} s")
