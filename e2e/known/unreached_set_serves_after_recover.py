"""baton recover gives up a set that nobody can reach. The set still acknowledges writes, until it is back in touch."""

import signal

import rig

addrs = rig.hosts(7)
nodes = rig.cluster(addrs, partitions=1)
active = rig.active(addrs)
small = {int(name[1:]) for name in rig.status(addrs)["partitions"][0]["plan"]}
large = set(range(7)) - small
reachable = [addrs[i] for i in large]


def send(side, number):
    """Pausing each side in turn stands for a split."""
    for i in side:
        nodes[i].send_signal(number)


send(small, signal.SIGSTOP)
rig.need(rig.until(lambda: "baton recover" in rig.baton(reachable, "status").stdout, 30), "the partition does not wait")
rig.must(reachable, "recover", "--yes")
send(large, signal.SIGSTOP)
send(small, signal.SIGCONT)
acknowledged = rig.until(lambda: rig.answers(addrs[active], "SET", "seat", "ann"), 5)
send(large, signal.SIGCONT)
rig.need(rig.settled(addrs, 60), "the cluster did not settle")
value = rig.Conn(addrs[rig.active(addrs)])("GET", "seat")
rig.finish(acknowledged and value is None, f"a write after the recovery was acknowledged: {bool(acknowledged)}; its key reads {value}")
