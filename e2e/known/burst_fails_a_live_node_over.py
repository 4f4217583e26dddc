"""A sudden load on a resting node's machine keeps it off its core for longer than the timeout, which looks like a freeze."""

import os
import subprocess
import time

import rig

addrs = rig.hosts(3)
nodes = rig.cluster(addrs, partitions=4)
gateway, _ = rig.gateway(addrs)
core = str(max(os.sched_getaffinity(0)))
subprocess.run(["taskset", "--all-tasks", "-cp", core, str(nodes[0].pid)], check=True, capture_output=True)


def failures():
    return sum(rig.log_of(f"n{i}").count("node is down") for i in range(3))


def write():
    conn = rig.Conn(gateway)
    while True:
        conn.ask("INCR", "n")
        time.sleep(0.005)


rig.background(write)
before = failures()
for _ in range(5):
    time.sleep(5)
    load = [subprocess.Popen(["taskset", "-c", core, "sh", "-c", "while :; do :; done"]) for _ in range(100)]
    time.sleep(0.5)
    rig.kill(*load)
    if rig.until(lambda: failures() > before, 1):
        break
rig.need(all(node.poll() is None for node in nodes), "a node has died")
rig.finish(failures() > before, f"the live node was failed over {failures() - before} times")
