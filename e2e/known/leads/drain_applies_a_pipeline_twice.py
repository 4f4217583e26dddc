#!/usr/bin/env python3
"""A gateway gets SIGTERM while redis-py, on its defaults, sends it one pipeline over a link that stalls once for 250 ms, as for
a lost packet. The client sends it all again, to the other gateway behind the balancer. The control has the stall and no SIGTERM."""

import contextlib
import socket
import threading
import time

import cases
import redis
import rig

COUNT = 500
addrs = rig.hosts(3)
rig.cluster(addrs)
(first, process), (second, _) = rig.gateway(addrs), rig.gateway(addrs, host=201)
server, stalled = socket.create_server(("127.0.0.1", 6379)), threading.Event()


def relay(source, sink):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            if b"INCR" in data and not stalled.is_set():
                stalled.set()
                cut = data.rfind(b"*", 0, 6000)  # redis-py sends whole commands, about 6,000 bytes at a time
                sink.sendall(data[:cut])
                data = data[cut:]
                time.sleep(0.02)
                if not cases.CONTROL:
                    process.terminate()
                time.sleep(0.23)
            sink.sendall(data)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_WR)


def balance():
    while True:
        client = server.accept()[0]
        try:
            backend = rig.Conn(first, None).sock
        except OSError:
            backend = rig.Conn(second, None).sock
        rig.background(relay, client, backend)
        rig.background(relay, backend, client)


rig.background(balance)
pipeline = redis.Redis("127.0.0.1", 6379).pipeline(transaction=False)
for i in range(COUNT):
    pipeline.incr(f"sold{i}")
try:
    pipeline.execute()
    told = "raised no error"
except redis.RedisError as error:
    told = f"raised {error!r}"
code = None if cases.CONTROL else process.wait(40)
twice = rig.Conn(second)("MGET", *(f"sold{i}" for i in range(COUNT))).count(b"2")
rig.finish(twice, f"redis-py {redis.__version__} {told}, and {twice} of its {COUNT} INCRs ran twice; the gateway's exit status is {code}")
