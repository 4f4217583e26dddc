"""Two of three nodes go back to disks from before some databases were first used. recover ignores the third's copies of those."""

import shutil
import subprocess

import rig

addrs, folders = rig.hosts(3), [f"{rig.DIR}/n{i}" for i in range(2)]
rig.kill(*rig.cluster(addrs, partitions=1))
for folder in folders:
    shutil.copytree(folder, folder + ".old")
nodes = [rig.serve(f"n{i}", addr) for i, addr in enumerate(addrs)]
rig.need(rig.settled(addrs), "the nodes did not come back")


def everywhere(host, *command):
    conn = rig.Conn(rig.gateway(addrs, host=host)[0])
    return [conn("SELECT", database) and conn.ask(*command) for database in range(8)]


rig.need(everywhere(200, "SET", "seat", "ann") == [b"OK"] * 8, "a write failed")
rig.kill(*nodes)
for i, folder in enumerate(folders):
    shutil.rmtree(folder)
    shutil.move(folder + ".old", folder)
    rig.serve(f"n{i}", addrs[i])
rig.need(rig.until(lambda: rig.status(addrs[:2]), 20), "the two did not start")
subprocess.run([rig.BATON, "recover", "--addr", addrs[0]], input=b"yes\nno\n", capture_output=True, timeout=60, check=False)
rig.serve("n2", addrs[2])
rig.need(rig.until(lambda: (s := rig.status(addrs)).get("controller") and all(n["up"] for n in s["nodes"]), 20), "the third did not return")
rig.must(addrs, "recover", "--yes")
got = everywhere(202, "GET", "seat")
rig.need(got[0] == b"ann", f"database 0 gives {got[0]!r}")
rig.finish(None in got, f"{got.count(None)} of 7 databases above 0 lost a write that the third node had")
