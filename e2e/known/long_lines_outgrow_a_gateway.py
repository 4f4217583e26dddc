"""A bitmap of 16 MiB is a line of 96 MiB. Four names get it through a gateway, which takes far more than its --buffer-limit allows."""

import contextlib

import rig

LIMIT = 128
addrs = rig.hosts(1)
rig.cluster(addrs, partitions=1)
addr, gateway = rig.gateway(addrs, "--buffer-limit", f"{LIMIT}MiB")
rig.Conn(addr)("SETBIT", "seen", 2**27 - 1, 1)


def consume(name):
    with contextlib.suppress(OSError, rig.Refused):
        rig.Conn(addr, 30)("CHANGES.CONSUME", name, 0, "BLOCK", 20000)


for thread in [rig.background(consume, f"n{i}") for i in range(4)]:
    thread.join()
peak = rig.peak_mib(gateway)
rig.finish(peak > 5 * LIMIT, f"the gateway took {peak} MiB with a limit of {LIMIT}")
