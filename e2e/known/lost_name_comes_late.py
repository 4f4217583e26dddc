"""A restore loses a name that starts from now. It comes back after a trim, as it might after an hour, and misses the changes since."""

import os

import rig

addrs, budget = rig.hosts(1), ("--history-budget", "16MiB")
nodes = rig.cluster(addrs, *budget, partitions=1)
reading = ("follow", "--name", "lost", "--prefix", "order", "--from", "now", "--until", "now")
rig.must(addrs, "backup", f"{rig.DIR}/backup")
rig.must(addrs, *reading)
rig.kill(*nodes)
rig.serve("restored", addrs[0], *budget)
rig.must(addrs, "restore", f"{rig.DIR}/backup")
conn = rig.Conn(addrs[0], 30)
conn("SET", "order", 1)


def trimmed():
    conn.load(("SET", "bulk", os.urandom(1 << 20)) for _ in range(16))
    log = conn("CHANGES.LOG", 0)
    return log[log.index(b"trimmed") + 1] > 1


rig.need(rig.until(trimmed, 60), "nothing was trimmed")
lines = rig.must(addrs, *reading)
rig.finish('"order"' not in lines, f"the name got {lines.splitlines()}")
