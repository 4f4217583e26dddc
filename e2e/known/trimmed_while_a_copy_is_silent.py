"""Only silent nodes have a name's history. After a minute it gets a snapshot in place of its changes, though the nodes come back."""

import os
import signal
import time

import rig

addrs = rig.hosts(7)
nodes = rig.cluster(addrs, "--history-budget", "2GiB", "--rebuild-after", "1s", partitions=1)
row = rig.status(addrs)["partitions"][0]
first, *others = holders = [int(name[1:]) for name in (row["active"], *row["replicas"])]
live = [addr for i, addr in enumerate(addrs) if i not in holders]
reading = ("follow", "--name", "audit", "--prefix", "order", "--until", "now")
rig.must(addrs, *reading)
conn = rig.Conn(addrs[first], 30)
for i in range(3000):
    conn.load([("SET", f"order{i}", 1), ("SET", "bulk", os.urandom(100_000))])
rig.must(addrs, "backup", f"{rig.DIR}/backup")  # so that new copies start from a snapshot
time.sleep(2)

# The partition heals onto other nodes, which have yet to fetch its history when its last old copy falls silent.
for i in others:
    nodes[i].send_signal(signal.SIGSTOP)
while conn.ask("SET", "bulk", 1) != b"OK":
    time.sleep(0.002)
nodes[first].send_signal(signal.SIGSTOP)
reader = rig.spawn("audit", rig.BATON, *reading, "--addr", ",".join(live))
rig.until(lambda: reader.poll() is not None, 75)
told = "rollback trimmed" in rig.log_of("audit")
rig.need(told or reader.poll() is None, "the new copies had the history in time")
rig.finish(told, f"the name was {'' if told else 'not '}told that its history is trimmed")
