"""Drives redis-py for drivers/process.go, with a thread for each write."""

import contextlib
import json
import logging
import sys
import threading
import time

from redis.cluster import ClusterNode, RedisCluster
from redis.exceptions import RedisClusterException


class Cluster(RedisCluster):
    def __deepcopy__(self, memo: dict) -> "Cluster":
        return self  # or a refresh can fail for ever with "cannot pickle '_thread.lock'"


def keep_refreshing(cluster: Cluster) -> None:
    while True:
        time.sleep(0.5)
        with contextlib.suppress(RedisClusterException):
            cluster.nodes_manager.initialize()


def connect(nodes: list[ClusterNode]) -> Cluster:
    cluster = Cluster(startup_nodes=nodes, socket_timeout=1.5, socket_connect_timeout=1)
    threading.Thread(target=keep_refreshing, args=(cluster,), daemon=True).start()
    return cluster


def write(cluster: RedisCluster, script: str, kind: str, keys: list[str], member: str) -> None:
    if kind == "command":
        cluster.sadd(keys[0], member)
    else:  # this version has no transactions on a cluster
        cluster.eval(script, 2, *keys, member)  # type: ignore[attr-defined]  # the stubs lack it


def main(script: str, recommended: str, *addrs: str) -> None:
    logging.disable()
    nodes = [ClusterNode(host, int(port)) for host, port in (addr.split(":") for addr in addrs)]
    cluster = connect(nodes) if recommended == "true" else RedisCluster(startup_nodes=nodes)
    output = threading.Lock()

    def serve(line: str) -> None:
        request = json.loads(line)
        answer = {"id": request.pop("id")}
        try:
            write(cluster, script, **request)
        except Exception as error:
            answer["error"] = repr(error)
        with output:
            print(json.dumps(answer), flush=True)

    for line in sys.stdin:
        threading.Thread(target=serve, args=(line,), daemon=True).start()


if __name__ == "__main__":
    main(*sys.argv[1:])
