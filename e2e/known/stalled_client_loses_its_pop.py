"""A direct client pops a large element and reads nothing for a minute. Its node closes it, and the element is lost."""

import socket
import time

import rig

SIZE = 16 << 20
addrs = rig.hosts(1)
rig.cluster(addrs, partitions=1)
rig.Conn(addrs[0])("RPUSH", "jobs", "x" * SIZE)
worker = socket.socket()
worker.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
worker.settimeout(10)
worker.connect((addrs[0].split(":")[0], rig.PORT))
worker.sendall(rig.encode(("BLPOP", "jobs", 0)))
time.sleep(75)
got = 0
while got < SIZE and (part := worker.recv(1 << 20)):
    got += len(part)
left = rig.Conn(addrs[0])("LLEN", "jobs")
rig.finish(got < SIZE and left == 0, f"the worker got {got} of {SIZE} bytes, and {left} jobs are left")
