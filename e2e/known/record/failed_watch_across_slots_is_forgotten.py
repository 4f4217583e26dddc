#!/usr/bin/env python3
"""`WATCH a b` fails, since the gateway is cut off from b's node, and `GET a` behind it succeeds.
EXEC must then be null. It runs unwatched, and overwrites another client's acknowledged write."""

import subprocess
import sys

import rig

control = "--control" in sys.argv
addrs = rig.hosts(3)
rig.cluster(addrs)
addr = rig.gateway(addrs)[0]
actives = [e["active"] for e in rig.status(addrs)["partitions"]]
a, b = rig.key_of(next(p for p, n in enumerate(actives) if n != actives[0]), 16), rig.key_of(0, 16)
client, other = rig.Conn(addr), rig.Conn(addr)
client("MSET", a, 100, b, 100)

host = addrs[int(actives[0][1:])].split(":")[0]
rule = "" if control else f"ip daddr {host} tcp dport {rig.PORT} drop\n"
subprocess.run(
    ["nft", "-f", "-"], input="table ip cut { chain i { type filter hook input priority 0;\n" + rule + "}\n}\n", text=True, check=True
)
client.send(("WATCH", a, b), ("GET", a))
watched, value = client.read(), client.read()
subprocess.run(["nft", "delete table ip cut"], check=True)
if not isinstance(value, bytes):
    rig.finish(False, f"the read failed too: {value}")
rig.need(rig.until(lambda: rig.answers(addr, "GET", b), 20), "the cut did not heal")
other("SET", b, "theirs")
client.send(("MULTI",), ("SET", a, int(value) - 1), ("SET", b, "mine"), ("EXEC",))
reply = [client.read() for _ in range(4)][-1]
rig.finish(
    isinstance(reply, list),
    f"WATCH a b gave {str(watched)[:11]}, and GET a {int(value)}; after another's SET b, EXEC gave {reply}, and b is {other('GET', b)}",
)
