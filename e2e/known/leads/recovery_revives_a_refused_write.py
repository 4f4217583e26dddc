#!/usr/bin/env python3
"""An active's disk is copied while it is cut off with an unsaved write, which it then refuses. The set is lost, and baton recover
goes on from that copy, so the write takes effect. In the control the disk is copied after the refusal."""

import shutil
import signal
import subprocess
import time

import cases
import rig

addrs = rig.hosts(7)


def start(i):
    """Each node has a group id of its own, by which its packets are told."""
    where = ("--dir", f"{rig.DIR}/n{i}", "--name", f"n{i}", "--machine", f"n{i}", "--listen", addrs[i])
    return rig.spawn(f"n{i}", rig.BATON, "serve", *where, "--workers", 1, "--journal-size", "128MiB", group=5000 + i)


def copy_disk():
    nodes[old].send_signal(signal.SIGSTOP)
    subprocess.run(["cp", "-a", "--sparse=always", folder, f"{folder}.copy"], check=True)
    nodes[old].send_signal(signal.SIGCONT)


nodes = [start(i) for i in range(7)]
rig.must(addrs, "init", "--partitions", 1)
rig.need(rig.settled(addrs), "the cluster did not form")
old = rig.active(addrs)
folder, others, client = f"{rig.DIR}/n{old}", addrs[:old] + addrs[old + 1 :], rig.Conn(addrs[old], 20)
heirs = [addrs[i] for i in cases.members(addrs)[1:]]
client("SET", "seat", "free")
with cases.dropping(*(f"meta skgid {5000 + old} tcp {end} 22000" for end in ("sport", "dport"))):
    client.send(("SET", "seat", "sold"))
    time.sleep(0.1)
    if not cases.CONTROL:
        copy_disk()
    rig.need(rig.until(lambda: any(rig.Conn(addr).ask("CLUSTER", "SLOTS")[0][2][0].decode() in addr for addr in heirs), 20), "no failover")
reply = client.read()
rig.need(isinstance(reply, rig.Refused) and "UNKNOWN" not in str(reply), f"the write was not refused: {reply!r}")
rig.need(rig.settled(addrs, 60), "the cluster did not settle")
gateway = rig.Conn(rig.gateway(addrs)[0], 30)
rig.need(gateway("GET", "seat") == b"free", "the write took effect at once")
if cases.CONTROL:
    copy_disk()
rig.kill(*(nodes[i] for i in {old, *cases.members(addrs)}))
shutil.rmtree(folder)
shutil.move(f"{folder}.copy", folder)
nodes[old] = start(old)
time.sleep(3)
print(rig.must(addrs, "recover", "--yes"))
seat = gateway("GET", "seat")
rig.finish(seat == b"sold", f"SET seat sold got {reply}, and after the recovery the seat is {seat}")
