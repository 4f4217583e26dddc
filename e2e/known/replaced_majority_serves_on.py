"""Two of three nodes are replaced by empty ones while they are out of reach. They then confirm a write that the cluster lacks."""

import signal

import rig

addrs = rig.hosts(5)
originals, kept, successors = addrs[:2], addrs[2], addrs[3:]
*old, third = rig.cluster(addrs[:3], partitions=1)
for node in old:
    node.send_signal(signal.SIGSTOP)
new = [third]
for i, addr in enumerate(successors):
    where = ("--dir", f"{rig.DIR}/new{i}", "--name", f"n{i}", "--machine", f"n{i}", "--listen", addr, "--join", kept)
    new.append(rig.spawn(f"new{i}", rig.BATON, "serve", *where, "--workers", 1, "--journal-size", "128MiB"))
rig.need(rig.until(lambda: rig.status([kept]).get("controller"), 60), "the empty nodes did not join")
rig.must([kept], "recover", "--yes")
rig.need(rig.until(lambda: any(rig.answers(addr, "SET", "seat", "ann") for addr in addrs[2:]), 30), "the cluster does not serve")

for node in new:  # neither side can reach the other
    node.send_signal(signal.SIGSTOP)
for node in old:
    node.send_signal(signal.SIGCONT)
confirmed = rig.until(lambda: any(rig.answers(addr, "SET", "seat", "bob") for addr in originals), 30)
rig.kill(*old)
for node in new:
    node.send_signal(signal.SIGCONT)
rig.need(rig.settled(addrs[2:], 60), "the cluster did not come back")
seat = rig.Conn(rig.gateway(addrs[2:])[0])("GET", "seat")
rig.finish(confirmed and seat != b"bob", f"the originals confirmed bob: {bool(confirmed)}; the cluster has {seat}")
