"""A gateway is killed under transactions that publish. Some are saved, and a subscriber never hears of them."""

import contextlib
import itertools

import rig

addrs = rig.hosts(3)
rig.cluster(addrs)
other, _ = rig.gateway(addrs, host=201)
subscriber, heard = rig.Conn(other, 60), set()
subscriber("SUBSCRIBE", "jobs")


def listen():
    while True:
        heard.add(subscriber.read()[2])


def work(conn, name):
    with contextlib.suppress(OSError):
        for i in itertools.count():
            key = f"job:{name}:{i}"
            conn.load([("MULTI",), ("SET", key, 1), ("PUBLISH", "jobs", key), ("EXEC",)])


rig.background(listen)
for attempt in range(3):
    gateway, process = rig.gateway(addrs)
    enough = len(heard) + 500
    workers = [rig.background(work, rig.Conn(gateway), f"{attempt}.{i}") for i in range(16)]
    rig.need(rig.until(lambda enough=enough: len(heard) > enough, 30), "no messages came")
    rig.kill(process)
    for worker in workers:
        worker.join()
saved = set(rig.Conn(other)("KEYS", "job:*"))
rig.until(lambda: saved <= heard, 10)
rig.finish(saved - heard, f"{len(saved - heard)} of {len(saved)} saved transactions have no message")
