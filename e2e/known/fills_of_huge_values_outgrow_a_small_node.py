"""A node restarts under writers of 16 MiB values that fill memory-limit. A node comes within a value of the 512 MiB it is sized for."""

import os
import time

import rig

machine_mib = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") >> 20
addrs = rig.hosts(3)
flags = ("--nodes-per-machine", -(-machine_mib // 512), "--history-budget", "256MiB")
nodes = rig.cluster(addrs, *flags, partitions=8)
gateway, _ = rig.gateway(addrs)


def write(writer):
    conn, key = rig.Conn(gateway, 60), f"{{{rig.key_of(writer % 8, 8)}}}{writer}"
    while True:
        conn.ask("SET", key, bytes(16 << 20))


def peak():
    return max(map(rig.peak_mib, nodes))


for writer in range(11):
    rig.background(write, writer)
for _ in range(16):
    rig.kill(nodes[2])
    time.sleep(4)
    nodes[2] = rig.serve("n2", addrs[2], *flags)
    if rig.until(lambda: peak() > 512 - 16, 15):
        break
rig.finish(peak() > 512 - 16, f"a node reached {peak()} MiB")
