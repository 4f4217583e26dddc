#!/usr/bin/env python3
"""An example indexer that is cut off from the nodes goes on answering, with old data, for partitions that another has taken."""

import json
import os
import subprocess
import sys
import time
import urllib.request

import rig

subprocess.run(["go", "build", "-C", os.environ["SRC"] + "/examples", "-o", rig.DIR + "/indexer", "./indexer"], check=True)
addrs = rig.hosts(3)
rig.cluster(addrs)
conn = rig.Conn(rig.gateway(addrs)[0])
conn.load(("SET", f"order:{i}", "ada") for i in range(100))
for i in 0, 1:  # the group lets a firewall rule pick out one process
    rig.spawn(f"indexer{i}", rig.DIR + "/indexer", "--addr", ",".join(addrs), "--listen", f"127.0.0.1:300{i}", group=4000 + i)


def get(i, path):
    try:
        return [
            json.loads(line)
            for line in urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://127.0.0.1:300{i}/{path}")
        ]
    except OSError:
        return []


def found(word):
    return [len(get(i, "search?q=" + word)) for i in (0, 1)]


rig.need(rig.until(lambda: all(n := found("ada")) and sum(n) == 100, 20), "the indexers do not share the keys")
time.sleep(1)
if "--control" not in sys.argv:
    rule = f"table ip t {{ chain c {{ type filter hook output priority 0; meta skgid 4001 tcp dport {rig.PORT} drop; }}; }}"
    subprocess.run(["nft", "-f", "-"], input=rule, text=True, check=True)
time.sleep(5)
conn.load(("SET", f"order:{i}", "bob") for i in range(100))
time.sleep(35)
owned = [len(r[0]["partitions"] or []) if (r := get(i, "lag")) else 0 for i in (0, 1)]
rig.need(sum(found("bob")) >= 100, "the other process did not take over")
rig.finish(
    any(found("ada")),
    f"after 40 s they own {owned} of 16 partitions, and give {found('bob')} orders as Bob's and {found('ada')} as still Ada's",
)
