#!/usr/bin/env python3
"""A client without TLS connects to a node that takes only TLS. Its password has crossed the network before it is refused."""

import os
import subprocess

import redis
import rig

PASSWORD = os.environ["BATON_PASSWORD"] = "a-password-of-this-case"
cert, key = f"{rig.DIR}/cert.pem", f"{rig.DIR}/key.pem"
request = ("req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=node")
subprocess.run(["openssl", *request, "-out", cert, "-keyout", key], check=True, capture_output=True)
node, wire = rig.hosts(2)
rig.serve("n0", node, "--tls-cert", cert, "--tls-key", key)
seen = []
rig.proxy(wire, node, seen.append)


def is_refused():
    host, port = wire.split(":")
    try:
        redis.Connection(host, port, password=PASSWORD, socket_timeout=1).connect()
    except redis.RedisError as error:
        return "NOTLS" in str(error)
    return False


rig.need(rig.until(is_refused, 30), f"the node did not ask for TLS: {rig.log_of('n0')[-200:].strip()}")
sent = b"".join(seen).count(PASSWORD.encode())
rig.finish(sent > 0, f"the password was on the wire {sent} times")
