#!/usr/bin/env python3
"""A user who lacks the right to streams listens as a gateway does, from an old place. It gets a message from before it connected."""

import socket

import guarded
import rig

addrs, _, _ = guarded.start("guest read guest-pw", nodes=1)
channel = rig.key_of(0, 16)
guarded.login(addrs[0], "ops")("PUBLISH", channel, "earlier")
host, port = addrs[0].split(":")
guest = socket.create_connection((host, int(port)), 1)


def exchange(*commands):
    guest.sendall(rig.encode(*commands))
    heard = b""
    try:
        while part := guest.recv(1 << 16):
            heard += part
    except TimeoutError:
        pass
    return heard


exchange(["HELLO", 3, "AUTH", "guest", "guest-pw"], ["LISTEN.TO", "CHANNEL", channel, 1])
branch = int(exchange(["LISTEN.FROM", 0, 1, 0, 0]).split()[-1].lstrip(b":"))
heard = exchange(["LISTEN.FROM", 0, 2, 0, 0, branch, 1, 0])
rig.finish(b"earlier" in heard, f"it got {heard.count(b'earlier')} past messages")
