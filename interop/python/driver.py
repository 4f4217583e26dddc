"""Drives redis-py for drivers/process.go, with a thread for each request."""

import contextlib
import functools
import inspect
import json
import logging
import re
import sys
import threading
import time
from collections.abc import Callable
from typing import Any

import redis
from redis.cluster import ClusterNode, RedisCluster
from redis.exceptions import WatchError

BLOCKING = re.compile(rb"\*\d+\r\n\$\d+\r\n(B(LPOP|RPOP|RPOPLPUSH|LMOVE|LMPOP|ZPOPMIN|ZPOPMAX|ZMPOP)|XREAD(GROUP)?|[PS]?(UN)?SUBSCRIBE)\r\n", re.IGNORECASE)
SPLIT = threading.local()  # has the node for each slot, while this thread splits a pipeline


def send_request(connection: Any, parts: list[bytes], *args: Any, **kwargs: Any) -> None:
    if not re.match(rb"\*\d+\r\n\$7\r\nCOMMAND\r\n", parts[0]):  # which asks for a command's keys during the split
        vars(SPLIT).clear()
    type(connection).send_packed_command(connection, parts, *args, **kwargs)
    connection._sock.settimeout(None if any(map(BLOCKING.search, parts)) else connection.socket_timeout)


def find_node(manager: Any, slot: int, *args: Any, **kwargs: Any) -> Any:
    node = type(manager).get_node_from_slot(manager, slot, *args, **kwargs)
    return getattr(SPLIT, "nodes", {}).setdefault(slot, node)


def execute(pipeline: Any, *args: Any, **kwargs: Any) -> Any:
    SPLIT.nodes = {}
    try:
        return type(pipeline).execute(pipeline, *args, **kwargs)
    finally:
        vars(SPLIT).clear()


def note_watch(transaction: Any, *args: Any, **kwargs: Any) -> Any:
    watching = transaction._watching
    reply = type(transaction).execute_command(transaction, *args, **kwargs)
    if transaction._watching and not watching:
        transaction.watched = transaction._transaction_connection._sock
    return reply


def find_connection(transaction: Any) -> Any:
    node, connection = type(transaction)._get_client_and_connection_for_transaction(transaction)
    if transaction._executing and transaction._watching and connection._sock is not transaction.watched:
        raise WatchError("The connection that had the watch is gone")
    return node, connection


class Cluster(RedisCluster):
    def on_connect(self, connection: Any) -> None:
        vars(connection).pop("send_packed_command", None)
        super().on_connect(connection)
        connection.send_packed_command = functools.partial(send_request, connection)

    def pipeline(self, *args: Any, **kwargs: Any) -> Any:
        pipeline: Any = super().pipeline(*args, **kwargs)
        pipeline.execute = functools.partial(execute, pipeline)
        transaction: Any = getattr(pipeline, "_execution_strategy", None)
        if hasattr(transaction, "_watching"):
            transaction.watched, transaction.execute_command = None, functools.partial(note_watch, transaction)
            transaction._get_client_and_connection_for_transaction = functools.partial(find_connection, transaction)
        return pipeline

    def __deepcopy__(self, memo: dict) -> "Cluster":
        return self  # or a refresh can fail for ever with "cannot pickle '_thread.lock'"


def keep_refreshing(cluster: Cluster) -> None:
    while True:
        time.sleep(0.5)
        with contextlib.suppress(Exception):
            cluster.nodes_manager.initialize()


def connect(nodes: list[ClusterNode]) -> Cluster:
    cluster = Cluster(startup_nodes=nodes, socket_timeout=1.8, socket_connect_timeout=1)
    manager: Any = cluster.nodes_manager
    manager.get_node_from_slot = functools.partial(find_node, manager)
    if "disconnect_startup_nodes_pools" in inspect.signature(manager.initialize).parameters:
        manager.initialize = functools.partial(manager.initialize, disconnect_startup_nodes_pools=False)
    threading.Thread(target=keep_refreshing, args=(cluster,), daemon=True).start()
    return cluster


def connect_with(options: dict[str, Any]) -> Any:
    nodes = [ClusterNode(host, int(port)) for host, port in (addr.split(":") for addr in options["addrs"])]
    if options["recommended"]:
        return connect(nodes)
    names = {"protocol": "protocol", "user": "username", "password": "password"}
    given = {theirs: options[ours] for ours, theirs in names.items() if ours in options}
    if options["cluster"]:
        return RedisCluster(startup_nodes=nodes, **given)
    return redis.Redis(nodes[0].host, nodes[0].port, **given)


def watch(client: Any, key: str, name: str) -> list[int]:
    with client.pipeline(transaction=True) as pipe:
        pipe.watch(key)
        count = int(pipe.get(key)) + 1
        if name:
            pipe.execute_command(name, key)
        pipe.multi()
        try:
            pipe.set(key, count).execute()
        except WatchError as error:
            if "Watched variable changed" not in str(error):
                raise  # it reports a lost connection as a WatchError too
            return []
    return [count]


def send(client: Any, script: str, kind: str, name: str, keys: list[str], args: list[str]) -> Any:
    if kind == "command":
        return client.execute_command(name, *keys, *args)
    # Version 4's cluster client has neither transactions nor register_script.
    old_cluster = isinstance(client, RedisCluster) and redis.__version__.startswith("4.")
    if kind == "watch":
        return watch(client.get_node_from_key(keys[0]).redis_connection if old_cluster else client, keys[0], name)
    if old_cluster and kind != "pipeline":
        return client.eval(script, len(keys), *keys, name, *args)
    if kind == "script":
        return client.register_script(script)(keys, [name, *args])
    with client.pipeline(transaction=kind == "transaction") as batch:
        for key in keys:
            batch.execute_command(name, key, *args)
        return batch.execute()


def serve(handle: Callable[..., Any]) -> None:
    """Answers requests until the input ends."""
    output = threading.Lock()

    def answer_one(line: str) -> None:
        request = json.loads(line)
        answer = {"id": request.pop("id")}
        try:
            answer["reply"] = handle(**request)
        except Exception as error:  # noqa: BLE001, since the test judges whatever the client raises
            answer["error"] = f"{type(error).__name__}: {error}"
        with output:
            print(json.dumps(answer, default=bytes.decode), flush=True)

    for line in sys.stdin:
        threading.Thread(target=answer_one, args=(line,), daemon=True).start()


def main(options: str, script: str) -> None:
    logging.disable()
    serve(functools.partial(send, connect_with(json.loads(options)), script))


if __name__ == "__main__":
    main(*sys.argv[1:])
