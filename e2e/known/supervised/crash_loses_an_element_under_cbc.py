#!/usr/bin/env python3
"""A supervised gateway crashes between a pop and its reply under TLS 1.2 with CBC, and the element is lost."""

import ssl

from popping import *
from rig import *

cert, flags = certificate()
addrs = hosts(3)
nodes = cluster(addrs, partitions=PARTITIONS)
addr, supervisor = supervised(addrs, *flags)
queue = key_of(3, PARTITIONS)
context = ssl.create_default_context(cafile=cert)
context.maximum_version = ssl.TLSVersion.TLSv1_2
context.set_ciphers("ECDHE+AESGCM" if CONTROL else "ECDHE+AES128+SHA1")
pop, lost, ran = ("LPOP", queue), 0, 0
for _ in range(3):
    time.sleep(1.2)
    client = encrypted(addr, context)
    client("DEL", queue)
    client("RPUSH", queue, "job0", "job1", "job2")
    client("LPOP", queue)
    if crash_under(lambda client=client: client.send(pop), addr, supervisor, nodes, queue):
        got = replies(client, 1)
        print(pop, got, Conn(addr)("LRANGE", queue, 0, -1))
        ran, lost = ran + 1, lost + is_lost(b"job1", got, addr, queue, 10)
need(ran, "no pop ran")
finish(lost, f"{lost} of {ran} popped elements reached no client and did not return to their list")
