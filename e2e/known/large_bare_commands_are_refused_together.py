#!/usr/bin/env python3
"""Eight clients send MSETs of 50,000 keys at once to an idle cluster. They run one at a time, and the last are refused."""

from rig import *

addrs = hosts(3)
cluster(addrs, "--memory-limit", "1GiB", partitions=1024)
addr, replies = gateway(addrs)[0], []


def write(client):
    conn = Conn(addr, 60)
    for _ in range(3):
        replies.append(conn.ask("MSET", *(word for i in range(50_000) for word in (f"session:{client}:{i}", "v"))))


for thread in [background(write, client) for client in range(8)]:
    thread.join()
errors = [str(reply) for reply in replies if isinstance(reply, Refused)]
finish(errors, f"{len(errors)} of {len(replies)} got an error: {errors[:1]}")
