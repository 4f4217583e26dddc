"""A stock client that loses its connection after a write has run sends it again, and it runs twice."""

import socket

import redis
import rig


def relay(listener: socket.socket, addr: str) -> None:
    """Passes requests and replies on, but closes the connection in place of the first write's reply."""
    lost = False
    while True:
        with listener.accept()[0] as client:
            server = rig.Conn(addr).sock
            while request := client.recv(65536):
                server.sendall(request)
                reply = server.recv(65536)
                if b"INCR" in request and not lost:
                    lost = True
                    break
                client.sendall(reply)


def case(server: rig.Single) -> tuple[bool, str]:
    listener = socket.create_server(("127.0.0.1", 0))
    rig.background(relay, listener, server.addr)
    redis.Redis(*listener.getsockname()).incr("tickets")
    count = int(rig.Conn(server.addr)("GET", "tickets"))
    return count > 1, f"one INCR from redis-py left the counter at {count}"


rig.compare_single(case)
