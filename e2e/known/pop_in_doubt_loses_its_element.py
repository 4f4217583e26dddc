#!/usr/bin/env python3
"""An outage of 3 s begins under a plain pop, a script or a transaction that pops. It gets UNKNOWN, and its element is lost."""

from rig import *

PARTITIONS = 16

addrs = hosts(3)
nodes = cluster(addrs, partitions=PARTITIONS)
addr, _ = gateway(addrs)
tag = key_of(3, PARTITIONS)
ways = {
    "LPOP": lambda queue: [("LPOP", queue)],
    "script": lambda queue: [("EVAL", "return redis.call('LPOP', KEYS[1])", 1, queue)],
    "transaction": lambda queue: [("MULTI",), ("LPOP", queue), ("EXEC",)],
    "BLPOP": lambda queue: [("BLPOP", queue, 0)],
}


def serves():
    return answers(addr, "DBSIZE")


def is_back(queue):
    return until(lambda: "job1" in repr(Conn(addr).ask("LRANGE", queue, 0, -1)), 8)


lost = []
for name, way in ways.items():
    need(settled(addrs) and until(serves, 20), "the cluster did not come back")
    queue, client = f"{{{tag}}}{name}", Conn(addr, 30)
    client("RPUSH", queue, "job0", "job1", "job2")
    for command in way(queue):
        client(*command)
    at = active(addrs, 3)
    replicas = [node for i, node in enumerate(nodes) if i != at]
    for node in replicas:
        node.send_signal(signal.SIGSTOP)
    client.send(*way(queue))
    time.sleep(0.3 if "--control" in sys.argv else 3)
    for node in replicas:
        node.send_signal(signal.SIGCONT)
    got = [client.read() for _ in way(queue)]
    need(settled(addrs) and until(serves, 20), "the cluster did not come back")
    client.ask("PING")
    time.sleep(1)
    print(name, got, Conn(addr)("LRANGE", queue, 0, -1))
    if "job1" not in repr(got) and not is_back(queue):
        lost.append(f"{name} ({str(got[-1]).split()[0]})")
finish(lost, f"of {len(ways)} ways to pop, these lost the element: {', '.join(lost) or 'none'}")
