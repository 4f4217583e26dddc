"""One client writes to each partition in turn. restore --from --at has a write without the one that was acknowledged before it."""

import json
import time

import rig

addrs, new, dest = rig.hosts(4), rig.address(100), f"{rig.DIR}/backup"
nodes = rig.cluster(addrs, partitions=8)
client = rig.Conn(rig.gateway(addrs)[0], 30)
rig.must(addrs, "backup", dest)
time.sleep(0.1)
for i in range(20_000):
    client("SET", i, "sold")
    if i == 10_000:
        rig.kill(nodes[0])
changes = map(json.loads, rig.baton(addrs[1:], "follow", "--from", "start", "--until", "now", "--json").stdout.splitlines())
times = {int(c["key"]): c["time"] for c in changes if c.get("op") == "put"}
cause = next((i for i in range(len(times) - 1) if times[i] > times[i + 1]), None)
rig.need(cause is not None, "the clocks were never further apart than a write takes")
rig.serve("new", new)
rig.must([new], "restore", dest, "--from", addrs[1], "--at", times[cause + 1])
has = [rig.Conn(new)("EXISTS", i) for i in (cause, cause + 1)]
rig.finish(has == [0, 1], f"of writes {cause} and {cause + 1}, the restore has {has}")
