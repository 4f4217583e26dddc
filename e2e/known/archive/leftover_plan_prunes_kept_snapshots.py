#!/usr/bin/env python3
"""Two archivers start together, and the store is slow with one request of each. The next renewal deletes the snapshots of all moments so far."""

import os
import sys
import threading
import time

import depot
import rig

control = "--control" in sys.argv
depot.bucket()
dest, addrs = "s3://backups/shop", rig.hosts(1)
rig.cluster(addrs, partitions=4)
b_waits, a_waits, b_has_planned = (threading.Event() for _ in range(3))


def write():
    conn = rig.Conn(addrs[0])
    for i in range(8000):
        conn("INCR", f"sales{i % 16}")
        time.sleep(0.01)


def delay(request):
    from_b, put = request.headers["Host"].startswith("localhost"), request.command == "PUT"
    if from_b and "names" in request.path and not b_waits.is_set():
        b_waits.set()
        a_waits.wait(20)  # about 3 s
    elif put and "partition-" in request.path:
        time.sleep(2)  # as larger snapshots would take
    elif put and "/marks/" in request.path and not request.path.endswith("early") and not a_waits.is_set():
        a_waits.set()
        b_has_planned.wait(0 if control else 15)  # about 6 s
    elif put and from_b and "/plans/" in request.path:
        b_has_planned.set()


rig.background(write)
depot.on_request(delay)
command = (rig.BATON, "archive", dest, "--keep", "60s", "--addr", addrs[0])
b = rig.spawn("b", *command, env={**os.environ, "AWS_ENDPOINT_URL_S3": f"http://localhost:{depot.PROXY[1]}"})
rig.need(b_waits.wait(10), "the first archiver did not start")
a = rig.spawn("a", *command)
rig.need(rig.until(lambda: depot.mark_age(addrs) < 1, 40), "the archive got no mark")
time.sleep(15)
at = int(time.time() * 1000) - 3000
rig.must(addrs, "restore", dest, "--at", at, "--dry-run")


def is_lost():
    time.sleep(1)
    return (result := rig.baton(addrs, "restore", dest, "--at", at, "--dry-run")).returncode and depot.last_line(result)


lost = rig.until(is_lost, 25)
time.sleep(2)
lost = lost and is_lost()
print(rig.log_of("a"), rig.log_of("b"), sep="\n")
rig.finish(lost, f"with --keep 60s, a moment {time.time() - at / 1000:.0f} s ago that had verified: {lost or 'still does'}")
