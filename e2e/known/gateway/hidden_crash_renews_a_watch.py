#!/usr/bin/env python3
"""After a hidden crash, a pipelined WATCH of two slots starts afresh, but the GET behind it gets its old reply. EXEC then undoes an acknowledged write."""

import subprocess
import time

import rig
from supervised import CONTROL, Gateway


def nft(rules):
    subprocess.run(["nft", rules], check=True)


addrs = rig.hosts(3)
nodes = rig.cluster(addrs)
gateway = Gateway(addrs, "--hide-crashes")
actives = [rig.active(addrs, p) for p in range(16)]
far = next(p for p in range(16) if actives[p] != actives[0])
seat, cart = rig.key_of(0, 16), rig.key_of(far, 16)
ada, bob = rig.Conn(gateway.addr), rig.Conn(addrs[actives[0]])
ada("GET", seat), ada("GET", cart)
gateway.grow_up()

# One lost packet makes the cart's node answer 200 ms later than the seat's, so the kill is sure to come in between.
nft(
    f"add table ip t; add chain ip t c {{ type filter hook input priority 0; }}; add rule ip t c ip daddr {addrs[actives[far]].split(':')[0]} tcp dport {rig.PORT} drop"
)
ada.send(("WATCH", seat, cart), ("GET", seat))
time.sleep(0.05)
rig.need(bob("SET", seat, "bob", "NX") == b"OK", "the seat was not free")
if not CONTROL:
    gateway.kill()
nft("delete table ip t")
try:
    watched, holder = ada.read(), ada.read()
    if holder is not None or watched != b"OK":
        rig.finish(False, f"WATCH gave {watched} and GET {holder}")
    ada.send(("MULTI",), ("SET", seat, "ada"), ("DEL", cart), ("EXEC",))
    outcome = [ada.read() for _ in range(4)][-1]
except ConnectionError:
    rig.finish(bob("GET", seat) != b"bob", "the connection was closed")
rig.finish(
    isinstance(outcome, list), f"WATCH gave OK, GET null, another's SET NX OK, and EXEC {outcome}; the seat is now {bob('GET', seat)}'s"
)
