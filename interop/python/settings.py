"""Checks redis-py's recommended settings for settings_test.go. Its arguments are a check's name and a node's address."""

import logging
import sys
import threading
from typing import Any

from driver import connect
from redis.cluster import ClusterNode
from redis.exceptions import WatchError


def order(cluster: Any) -> None:
    """Another thread brings an old map up to date while a pipeline is being split."""
    manager, slot = cluster.nodes_manager, cluster.keyslot("list")

    class RefreshingKey(str):
        def encode(self, *args: Any, **kwargs: Any) -> bytes:
            refresh = threading.Thread(target=manager.initialize)
            refresh.start()
            refresh.join()
            return super().encode(*args, **kwargs)

    cluster.delete("list")
    active = cluster.get_node_from_key("list")
    manager.slots_cache[slot] = [next(node for node in cluster.get_primaries() if node.name != active.name)]
    pipeline = cluster.pipeline().rpush("list", 1)
    pipeline.execute_command("ZUNIONSTORE", "{z}a", 1, "{z}b")  # whose keys the library asks a node for meanwhile
    lengths = pipeline.rpush(RefreshingKey("list"), 2).execute()
    assert lengths == [1, 0, 2], lengths


def quiet(cluster: Any) -> None:
    """A subscriber waits for longer than the timeout."""
    subscriber = cluster.pubsub(ignore_subscribe_messages=True)
    subscriber.subscribe("news")
    threading.Timer(2.5, cluster.publish, ("news", "late")).start()
    assert next(subscriber.listen())["data"] == b"late"


def refresh(cluster: Any) -> None:
    """A subscriber keeps its connection while the map is refreshed."""
    subscribers = [cluster.pubsub(node=node) for node in cluster.get_primaries()]
    for subscriber in subscribers:
        subscriber.subscribe("refreshed")
        assert next(subscriber.listen())["type"] == "subscribe"
    for _ in range(3):
        cluster.nodes_manager.initialize()
        cluster.publish("refreshed", "heard")
        for subscriber in subscribers:
            message = next(subscriber.listen())
            assert message["data"] == b"heard", message


def bounded(cluster: Any) -> None:
    """An argument that is spelled like a blocking command does not lift the timeout."""
    pool = cluster.get_redis_connection(cluster.get_node_from_key("event")).connection_pool
    connection = pool.get_connection("SET")
    connection.send_command("SET", "event", "subscribe")
    assert connection._sock.gettimeout() == connection.socket_timeout


def outlasting(cluster: Any) -> None:
    """The map goes on being refreshed after any exception."""
    tries = threading.Semaphore(0)

    def fail() -> None:
        tries.release()
        raise IndexError

    cluster.nodes_manager.initialize = fail
    assert all(tries.acquire(timeout=30) for _ in range(2))


def watched(cluster: Any) -> None:
    """A watch is lost with its connection, and to a move that the test makes when it has read a line."""

    def book(pipeline: Any) -> bool:
        pipeline.multi()
        try:
            return bool(pipeline.set("seat", "ada").execute())
        except WatchError:
            return False

    def move() -> None:
        print(flush=True)
        input()

    def reconnect() -> None:
        cluster.get_redis_connection(cluster.get_node_from_key("seat")).connection_pool.disconnect()

    pipeline = cluster.pipeline(transaction=True)
    for lose in move, reconnect:
        cluster.delete("seat")
        pipeline.watch("seat")
        lose()
        assert pipeline.get("seat") is None
        pipeline.watch("{seat}row")
        cluster.set("seat", "bob")
        assert not book(pipeline) and cluster.get("seat") == b"bob", lose
        pipeline.watch("seat")
        assert book(pipeline) and book(pipeline), lose  # and then with no watch


if __name__ == "__main__":
    logging.disable()
    host, port = sys.argv[2].split(":")
    globals()[sys.argv[1]](connect([ClusterNode(host, int(port))]))
