#!/usr/bin/env python3
"""The controller gets SIGTERM, and the lowest other voter freezes just afterwards. --control stops another node instead."""

import os
import signal
import subprocess
import sys
import time

import rig

N, P = 7, 1024
GAP, *LATER = os.environ.get("GAPS", "0.005 0.003 0.007 0.002 0.01 0.004 0.006 0.015 0.001 0.02").split()
subprocess.run(["mount", "-t", "tmpfs", "none", rig.DIR], check=True)
addrs = rig.hosts(N)
nodes = rig.cluster(addrs, partitions=P)
time.sleep(2)
s = rig.status(addrs)
boss = int(s["controller"][1:])
others = [int(n["name"][1:]) for n in s["nodes"] if n["name"] != s["controller"]]
victim, stopped = others[0], others[-1] if "--control" in sys.argv else boss
p = next(p for p in s["partitions"] if p["active"] == f"n{victim}" and f"n{stopped}" not in p["replicas"])
key = rig.key_of(p["id"], P)
where, gateway = rig.gateway(addrs)
conn = rig.Conn(where, 30)
conn("SET", key, 0)
nodes[stopped].terminate()
time.sleep(float(GAP))
nodes[victim].send_signal(getattr(signal, os.environ.get("SIG", "SIGSTOP")))
began, errors = time.time(), []
time.sleep(0.01)
while isinstance(r := conn.ask("INCR", key), rig.Refused) and time.time() < began + 25:
    errors.append(str(r).split()[0])
took = time.time() - began
if took > 2 and os.environ.get("V"):
    print("\n".join([l[:220] for l in rig.log_of(f"n{boss}").splitlines() if "partition=" not in l][-14:]))
if took <= 5 and LATER:  # it is a race, so try the next gap on a new cluster
    rig.kill(*nodes, gateway)
    subprocess.run(["umount", "-l", rig.DIR], check=True)
    os.execve(sys.executable, [sys.executable, *sys.argv], {**os.environ, "GAPS": " ".join(LATER)})
rig.finish(
    took > 5, f"controller n{boss}, stopped n{stopped}, failed n{victim}: its partition served after {took:.2f} s; errors {errors[:8]}"
)
