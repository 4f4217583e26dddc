"""Two nodes go back to disks from before some databases were used, and recover gives those up. The third node then brings their keys back."""

import shutil
import subprocess
import time

import rig

addrs = rig.hosts(3)
folders = [f"{rig.DIR}/n{i}" for i in range(2)]


def in_each_database(*command):
    addr, process = rig.gateway(addrs)
    conn = rig.Conn(addr)
    replies = [(conn("SELECT", database), conn(*command))[1] for database in range(8)]
    rig.kill(process)
    return replies


rig.kill(*rig.cluster(addrs, partitions=4))
for folder in folders:
    subprocess.run(["cp", "-a", "--sparse=always", folder, folder + ".old"], check=True)
nodes = [rig.serve(f"n{i}", addr) for i, addr in enumerate(addrs)]
rig.need(rig.settled(addrs), "the cluster did not come back")
in_each_database("SET", "seat", "ann")
rig.need(rig.settled(addrs), "the databases did not get their copies")
rig.kill(*nodes)
for i, folder in enumerate(folders):
    shutil.rmtree(folder)
    shutil.move(folder + ".old", folder)
    rig.serve(f"n{i}", addrs[i])
time.sleep(3)
rig.must(addrs[:2], "recover", "--yes")
rig.serve("n2", addrs[2])
rig.need(rig.settled(addrs), "the third node did not come back")
addr, process = rig.gateway(addrs)
rig.Conn(addr)("FLUSHALL")
rig.kill(process)
seats = in_each_database("GET", "seat")
rig.finish(any(seats), f"after FLUSHALL, the databases have {seats}")
