"""A gateway gets a surge while other programs take most of its core. Writes are left in doubt, where they should be refused."""

import collections
import os
import subprocess
import time

import rig

addrs = rig.hosts(1)
rig.cluster(addrs)
gateway, process = rig.gateway(addrs)
conns = [rig.Conn(gateway, 120) for _ in range(200)]
core = str(max(os.sched_getaffinity(0)))
subprocess.run(["taskset", "--all-tasks", "-cp", core, str(process.pid)], check=True, capture_output=True)
subprocess.run(["renice", "-n", "19", "-p", *os.listdir(f"/proc/{process.pid}/task")], check=True, capture_output=True)
errors = []


def write(conn, key):
    while True:
        conn.send(*[("INCR", key)] * 100)
        errors.extend([str(reply).split()[0] for _ in range(100) if isinstance(reply := conn.read(), rig.Refused)])


for key, conn in enumerate(conns):
    rig.background(write, conn, key)
time.sleep(1)
for _ in range(4):
    subprocess.Popen(["taskset", "-c", core, "sh", "-c", "while :; do :; done"])
rig.finish(rig.until(lambda: "UNKNOWN" in errors, 30), f"the errors were {dict(collections.Counter(errors))}")
