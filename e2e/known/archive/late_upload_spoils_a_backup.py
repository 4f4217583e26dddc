#!/usr/bin/env python3
"""A node dies while the store is slow to take a snapshot of its partition. That upload lands after the one that replaces it."""

import sys
import threading

import depot
import rig

control = "--control" in sys.argv
depot.bucket()
addrs = rig.hosts(4)
nodes = rig.cluster(addrs, partitions=4)
rig.Conn(rig.gateway(addrs)[0]).load(("SET", f"k{i}", i) for i in range(1000))


def attempt(command):
    dest, (arrived, replaced, landed) = f"s3://backups/{command}", (threading.Event() for _ in range(3))

    def delay_one(request):
        if request.command != "PUT" or "partition-00001" not in request.path:
            return False
        if arrived.is_set():
            request.answer(*request.forward())
            replaced.set()
            return True
        reply = control and request.forward()  # which then delays only the reply
        arrived.set()
        replaced.wait(15)  # about a second
        reply = reply or request.forward()
        landed.set()
        return request.answer(*reply)

    depot.on_request(delay_one)
    victim = rig.active(addrs, 1)
    process = depot.tool(command, addrs, command, dest)
    rig.need(arrived.wait(20), "no snapshot was uploaded")
    rig.kill(nodes[victim])
    rig.need(landed.wait(20), "the upload did not land")
    if command == "backup":
        claimed = process.wait(60) == 0
    else:
        claimed = rig.until(lambda: depot.mark_age(addrs) < 1, 30)
        rig.stop(process)
    nodes[victim] = rig.serve(f"n{victim}", addrs[victim])
    rig.need(rig.settled(addrs), "the node did not come back")
    with depot.restored(dest) as (result, addr):
        if claimed and (result.returncode != 0 or rig.Conn(addr)("DBSIZE") != 1000):
            print(command, depot.last_line(result))
            return True


faults = [
    words for command, words in (("backup", "a backup exited with 0"), ("archive", "an archive had a fresh mark")) if attempt(command)
]
rig.finish(faults, " and ".join(faults) + ", and cannot be restored" if faults else "what was reported can be restored")
