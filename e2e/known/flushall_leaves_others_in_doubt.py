"""The link between the controller and partition 0's active is cut. One FLUSHALL gives other writers of that partition UNKNOWN."""

import collections
import re
import subprocess
import time

import rig


def group(name):
    """Each process runs in a group of its own, so that nft can cut one link."""
    return 5000 + int(re.sub(r"\D", "", name) or 999)


def bystander():
    c = rig.Conn(gateway)
    while True:
        reply = c.ask("INCR", key)
        got[str(reply).split()[0] if isinstance(reply, rig.Refused) else "ok"] += 1
        time.sleep(0.02)


spawn = rig.spawn
rig.spawn = lambda log, *args, **how: spawn(log, *args, group=group(log), **how)
addrs = rig.hosts(8)
rig.cluster(addrs, partitions=4)
gateway, _ = rig.gateway(addrs)
controller = rig.status(addrs)["controller"]
rig.must(addrs, "drain", controller)  # so that the cut touches no partition's set
rig.need(rig.settled(addrs) and rig.status(addrs)["controller"] == controller, "the controller changed")
active, key, got = f"n{rig.active(addrs)}", rig.key_of(0, 4), collections.Counter()
for _ in range(8):
    rig.background(bystander)
ends = ((active, controller), (controller, active))
rules = "".join(f"meta skgid {group(a)} ip daddr {addrs[int(b[1:])].split(':')[0]} drop; " for a, b in ends)
table = "table inet cut { chain out { type filter hook output priority 0; " + rules + " }; }"
subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
time.sleep(4)
rig.need(set(got) == {"ok"}, f"errors before the flush: {got}")
epoch = rig.status(addrs)["partitions"][0]["epoch"]
flush = rig.Conn(gateway).ask("FLUSHALL")
time.sleep(4)
rig.need(rig.status(addrs)["partitions"][0]["epoch"] == epoch, "there was an outage")
rig.finish(got["UNKNOWN"], f"others' writes: {dict(got)}; the flush: {flush}")
