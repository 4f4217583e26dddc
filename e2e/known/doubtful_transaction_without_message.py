"""A node answers UNKNOWN to a transaction while its replicas are paused. It is saved after all, and its message never goes out."""

import signal

import rig

addrs = rig.hosts(3)
nodes = rig.cluster(addrs, partitions=1)
gateway, _ = rig.gateway(addrs)
subscriber, reader = rig.Conn(gateway, 30), rig.Conn(gateway, 30)
subscriber("SUBSCRIBE", "seats")
for attempt in range(10):
    rig.need(rig.settled(addrs), "the cluster did not settle")
    active, key = rig.active(addrs), f"seat{attempt}"
    replicas, writer = [n for i, n in enumerate(nodes) if i != active], rig.Conn(addrs[active])
    rig.need(rig.until(lambda active=active: rig.answers(addrs[active], "SET", "warm", 1), 10), "no write was taken")
    writer("MULTI"), writer("SET", key, 1), writer("PUBLISH", "seats", key)
    for n in replicas:
        n.send_signal(signal.SIGSTOP)
    reply = writer.ask("EXEC")
    for n in replicas:
        n.send_signal(signal.SIGCONT)
    rig.need(rig.until(lambda: rig.answers(gateway, "PUBLISH", "seats", "end") is not None, 30), "the partition did not come back")
    if "UNKNOWN" in str(reply) and reader("GET", key):
        reader("PUBLISH", "seats", "last")
        heard = list(iter(lambda: subscriber.read()[2].decode(), "last"))
        rig.finish(key not in heard, f"{key} was saved, and the subscriber heard {heard}")
rig.need(False, "no transaction in doubt was saved")
