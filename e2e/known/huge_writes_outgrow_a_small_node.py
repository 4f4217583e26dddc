"""Eight writers of 16 MiB values take nodes that are sized for 512 MiB past that."""

import os
import time

import rig

machine_mib = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") >> 20
addrs = rig.hosts(3)
nodes = rig.cluster(addrs, "--nodes-per-machine", -(-machine_mib // 512), "--history-budget", "256MiB", partitions=8)
end = time.time() + 40


def write(partition):
    conn, key = rig.Conn(addrs[rig.active(addrs, partition)], 60), rig.key_of(partition, 8)
    while time.time() < end:
        conn.ask("SET", key, bytes(16 << 20))


def peak():
    return max(map(rig.peak_mib, nodes))


for partition in range(8):
    rig.background(write, partition)
rig.finish(rig.until(lambda: peak() > 512, 40), f"a node reached {peak()} MiB")
