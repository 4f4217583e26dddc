"""Transactions on sixteen sets of partitions wait for one that is out. Another with their home, on healthy partitions, waits too."""

import itertools
import resource
import signal
import time

import rig

PARTITIONS = 16
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
addrs = rig.hosts(3)
nodes = rig.cluster(addrs, partitions=PARTITIONS, init=("--copies", 1, "--min-copies", 1))
gateway, _ = rig.gateway(addrs)
keys = {rig.key_of(p["id"], PARTITIONS): p["active"] for p in rig.status(addrs)["partitions"]}
lender = next(key for key, node in keys.items() if node == "n2")
home, healthy, *others = (key for key, node in keys.items() if node != "n2")
routes = [(lender, *more) for size in range(5) for more in itertools.combinations(others[:4], size)]
conn, crowd = rig.Conn(gateway), [rig.Conn(gateway) for _ in range(1024)]
conn.load(("SINTER", home, f"cold{i}") for i in range(1000))  # the hottest key's partition is the home
nodes[2].send_signal(signal.SIGSTOP)
for i, other in enumerate(crowd):
    other.send(("SINTER", home, *(f"{{{key}}}{i}" for key in routes[i // 64])))
time.sleep(0.3)
began = time.time()
reply = conn.ask("SINTER", home, healthy)
took = time.time() - began
rig.finish(isinstance(reply, rig.Refused) or took > 1, f"it got {str(reply)[:40]} after {took:.1f} s")
