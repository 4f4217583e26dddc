"""redis-py 4.3's cluster client fails to reach a node on a second try, and so puts the first try's connection in its pool twice."""

import signal
import subprocess
import time

import rig

CLIENT = """
import contextlib, logging, sys, redis
logging.disable()
cluster = redis.RedisCluster(sys.argv[1], int(sys.argv[2]))
cluster.get("a")
pool = cluster.get_node_from_key("a").redis_connection.connection_pool
print(flush=True), input()
with contextlib.suppress(Exception):
    cluster.get("a")
print(max(map(pool._available_connections.count, pool._available_connections)))
"""


def case(pair: rig.Pair) -> tuple[bool, str]:
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    client = rig.spawn("client", "/usr/bin/python3", "-c", CLIENT, *pair.old.split(":"), **pipes)
    client.stdout.readline()
    for node in pair.nodes:
        node.send_signal(signal.SIGSTOP)
    print(file=client.stdin, flush=True)
    time.sleep(0.5)
    rig.kill(*pair.nodes)
    times = int(client.stdout.readline())
    return times > 1, f"the pool would give one connection to {times} threads at once"


rig.compare("a", case)
