"""A client pops 1 MiB, sends QUIT, and reads only after six minutes. Linux has dropped the closed socket, with the element."""

import contextlib
import time

import rig

SIZE = 1 << 20
addrs = rig.hosts(1)
rig.cluster(addrs, partitions=1)
workers = [rig.Conn(addrs[0]), rig.Conn(rig.gateway(addrs)[0])]
for worker in workers:
    worker("RPUSH", "jobs", b"x" * SIZE)
    worker.send(("LPOP", "jobs"), ("QUIT",))
time.sleep(360)
whole = 0
for worker in workers:
    with contextlib.suppress(OSError):
        whole += len(worker.read()) == SIZE
lost = len(workers) - whole - rig.Conn(addrs[0])("LLEN", "jobs")
rig.finish(lost > 0, f"{lost} of {len(workers)} jobs were lost")
