"""Large writes that one partition cannot save hold back those of its node's healthy partitions."""

import signal
import time

from rig import Conn, active, cluster, finish, hosts, key_of, status

PARTITIONS = 64
SMALL = ("--nodes-per-machine", 1000, "--memory-limit", "1GiB", "--history-budget", "1GiB")  # for the least allowance
addrs = hosts(4)
nodes = cluster(addrs, *SMALL, "--failure-timeout", "2s", partitions=PARTITIONS, init=("--copies", 2))
rows = status(addrs)["partitions"]
healthy = next(i for i, row in enumerate(rows) if row["active"] == rows[0]["active"] and row["replicas"] != rows[0]["replicas"])
addr, tag, value = addrs[active(addrs)], "{" + key_of(0, PARTITIONS) + "}", b"x" * (15 << 20)
stuck = Conn(addr)
stuck("SET", tag, value)
time.sleep(3)

for name in {"n0", "n1", "n2", "n3"} - {rows[healthy]["active"], *rows[healthy]["replicas"]}:
    nodes[int(name[1:])].send_signal(signal.SIGSTOP)
stuck.send(*[("COPY", tag, f"{tag}{i}") for i in range(5)])
time.sleep(2)
reply = Conn(addr).ask("SET", key_of(healthy, PARTITIONS), value)
finish(reply != b"OK", f"a large write to a healthy partition gets {reply}")
