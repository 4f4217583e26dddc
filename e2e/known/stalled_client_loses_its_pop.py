"""Direct clients pop large elements and read nothing for a minute, while others wait for that memory. They are closed, and lose them."""

import os
import socket
import time

import rig

SIZE, JOBS = 10 << 20, 6
total_mib = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") >> 20
addrs = rig.hosts(1)
rig.cluster(addrs, "--nodes-per-machine", -(-total_mib // 512), partitions=1)  # which sizes it for 512 MiB
conn = rig.Conn(addrs[0])
for _ in range(JOBS):
    conn("RPUSH", "jobs", "x" * SIZE)
workers = [socket.socket() for _ in range(JOBS)]
for worker in workers:
    worker.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
    worker.settimeout(30)
    worker.connect((addrs[0].split(":")[0], rig.PORT))
    worker.sendall(rig.encode(("BLPOP", "jobs", 0)))
time.sleep(75)
whole = []


def read(worker):
    got = 0
    while got < SIZE and (part := worker.recv(1 << 20)):
        got += len(part)
    whole.append(got >= SIZE)


for thread in [rig.background(read, worker) for worker in workers]:
    thread.join()
lost = JOBS - sum(whole) - conn("LLEN", "jobs")
rig.finish(lost > 0, f"{lost} of {JOBS} jobs were lost")
