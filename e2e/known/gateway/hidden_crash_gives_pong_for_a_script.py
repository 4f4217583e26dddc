#!/usr/bin/env python3
"""After a hidden crash, a transaction's EVALSHA_RO of an unknown script is answered PONG, as if it had run, and not NOSCRIPT."""

import subprocess
import time

import rig
from supervised import CONTROL, Gateway

addrs = rig.hosts(3)
rig.cluster(addrs)
gateway = Gateway(addrs, "--hide-crashes")
client = rig.Conn(gateway.addr)
client("INCR", "k")
gateway.grow_up()
# The node's answer is lost once, so the kill is sure to come before it.
subprocess.run(
    [
        "nft",
        "add table ip t; add chain ip t c { type filter hook input priority 0; }; "
        + f"add rule ip t c ip saddr != {gateway.addr.split(':')[0]} tcp sport {rig.PORT} drop",
    ],
    check=True,
)
client.send(("MULTI",), ("INCR", "k"), ("EVALSHA_RO", "0" * 40, 1, "k"), ("EXEC",))
time.sleep(0.1)
if not CONTROL:
    gateway.kill()
subprocess.run(["nft", "delete table ip t"], check=True)
try:
    outcome = [client.read() for _ in range(4)][-1]
except ConnectionError:
    rig.finish(False, "the connection was closed")
rig.finish(isinstance(outcome, list) and not isinstance(outcome[1], rig.Refused), f"EXEC gave {outcome}")
