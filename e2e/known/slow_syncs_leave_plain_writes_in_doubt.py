"""Each sync takes 120 ms, and transactions across partitions contend for two keys. Plain writes beside them get UNKNOWN."""

import collections
import os
import random
import time

import rig

rig.need(os.system(f"mount -t tmpfs none {rig.DIR}") == 0, "no tmpfs")
spawn = rig.spawn
slow = "strace -D -f --seccomp-bpf -o /dev/null -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_enter=120000"
rig.spawn = lambda log, *args: spawn(log, *slow.split(), *args)
addrs = rig.hosts(3)
rig.cluster(addrs, "--failure-timeout", "2s", partitions=4)
rig.spawn = spawn
gateway, _ = rig.gateway(addrs)
a, b = (f"{{{rig.key_of(p, 4)}}}" for p in (0, 1))
transaction = [("MULTI",), ("INCR", a), ("INCR", b), ("EXEC",)]


def epochs():
    return [p["epoch"] for p in rig.status(addrs)["partitions"]]


def client(commands):
    c = rig.Conn(gateway, 60)
    while time.time() < end:
        time.sleep(random.random() / 2)
        c.send(*commands)
        reply = [c.read() for _ in commands][-1]
        got[str(reply).split()[0] if isinstance(reply, rig.Refused) else "ok"] += 1


got, before, end = collections.Counter(), epochs(), time.time() + 15
loads = [transaction, transaction, [*transaction, ("INCR", a + "other")], [("INCR", a)], [("INCR", b)]]
for thread in [rig.background(client, commands) for commands in loads * 8]:
    thread.join()
rig.need(epochs() == before, "there was a role change")
rig.finish(got["UNKNOWN"], f"replies: {dict(got)}")
