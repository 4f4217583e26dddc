"""A node restarts under writers of 16 MiB values. Filling it takes nodes that are sized for 512 MiB past that."""

import os
import time

import rig

machine_mib = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") >> 20
addrs = rig.hosts(3)
flags = ("--nodes-per-machine", -(-machine_mib // 512), "--history-budget", "256MiB")
nodes = rig.cluster(addrs, *flags, partitions=8)
gateway, _ = rig.gateway(addrs)


def write(partition):
    conn, key = rig.Conn(gateway, 60), rig.key_of(partition, 8)
    while True:
        conn.ask("SET", key, bytes(16 << 20))


def peak():
    return max(map(rig.peak_mib, nodes))


for partition in range(8):
    rig.background(write, partition)
for _ in range(4):
    rig.kill(nodes[2])
    time.sleep(4)
    nodes[2] = rig.serve("n2", addrs[2], *flags)
    if rig.until(lambda: peak() > 512, 15):
        break
rig.finish(peak() > 512, f"a node reached {peak()} MiB")
