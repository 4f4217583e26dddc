"""A name's process follows a restore, which is given up for the original's folders. A second process that starts just then
gives the sink changes after a gap, with no rollback. The first is paused meanwhile. --control starts no second one.
"""

import json
import signal
import subprocess
import sys
import time

import rig

addrs = rig.hosts(3)
nodes = rig.cluster(addrs, partitions=1)
lines = []


def write(*keys):
    rig.Conn(addrs[rig.active(addrs)]).load(("SET", key, "v") for key in keys)


def follow():
    run = rig.spawn("follow", rig.BATON, "follow", "--json", "--name", "sink", "--addr", ",".join(addrs), stdout=subprocess.PIPE)
    rig.background(lambda: [lines.append(json.loads(line)) for line in run.stdout])
    return run


def restart(folder, backup=None):
    time.sleep(1)
    rig.kill(*nodes)
    if "--control" not in sys.argv and not backup:
        first.send_signal(signal.SIGSTOP)
    nodes[:] = [rig.serve(f"{folder}{i}", addr) for i, addr in enumerate(addrs)]
    if backup:
        rig.must(addrs, "restore", f"{rig.DIR}/{backup}")
    rig.need(rig.settled(addrs), "the cluster did not come back")


def deliver(key):
    write(key)
    rig.need(rig.until(lambda: any(line.get("key") == key for line in lines), 20), f"{key} did not come")


write("a")
first = follow()
deliver("b")
rig.must(addrs, "backup", f"{rig.DIR}/backup")
write("c", "d")
deliver("e")
restart("r", "backup")
deliver("abandoned")
restart("n")
if "--control" not in sys.argv:
    follow()
deliver("f")
first.send_signal(signal.SIGCONT)
time.sleep(8)
story = [line.get("key", line["type"]) for line in lines if line["type"] != "end"]
rig.finish(story[story.index("abandoned") + 1] != "rollback", f"the sink got {story}")
