"""Half of the nodes are frozen, so there is no controller. Just after they thaw, a gateway's INFO has the count from before."""

import signal
import time

import rig

addrs = rig.hosts(8)
nodes = rig.cluster(addrs, partitions=2, init=("--copies", 2))
conns = [rig.Conn(rig.gateway(addrs, host=200 + i)[0]) for i in range(4)]


def counting(keys):
    return [b"db0:keys=%d," % keys in conn("INFO", "keyspace") for conn in conns]


conns[0].load(("SET", f"k{i}", 1) for i in range(100))
rig.need(rig.until(lambda: all(counting(100)), 20), "the keys were never counted")
holders = {name for p in rig.status(addrs)["partitions"] for name in p["plan"]}
spares = [node for i, node in enumerate(nodes) if f"n{i}" not in holders]
for node in spares:
    node.send_signal(signal.SIGSTOP)
time.sleep(20)  # the outage
conns[0].load(("SET", f"k{i}", 1) for i in range(200))
rig.need(rig.until(lambda: all(counting(200)), 20), "the new keys were never counted")
for node in spares:
    node.send_signal(signal.SIGCONT)
went_back = rig.until(lambda: any(counting(100)), 8)
rig.finish(went_back, f"with 200 keys, a count went back to 100: {bool(went_back)}")
