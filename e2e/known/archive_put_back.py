"""All of an archive is put back to an earlier state, and a restore takes that for the cluster's last."""

import shutil
import time

import rig

addrs, new = rig.hosts(3), rig.address(100)
rig.cluster(addrs, partitions=2)
client, dest = rig.Conn(rig.gateway(addrs)[0]), f"{rig.DIR}/archive"


def archive(key):
    client("SET", key, "sold")
    written = time.time() + 0.1

    def fresh():
        since = time.time() - written
        return any(a.get("marked") and a["age_seconds"] < since for a in rig.status(addrs).get("archives") or [])

    archiver = rig.spawn("archive", rig.BATON, "archive", dest, "--addr", addrs[0], "--every", "100ms")
    rig.need(rig.until(fresh, 30), "there is no fresh mark")
    rig.stop(archiver)


archive("first")
shutil.copytree(dest, dest + "-earlier")
archive("second")
shutil.rmtree(dest)
shutil.move(dest + "-earlier", dest)
rig.serve("new", new)
restored = rig.baton([new], "restore", dest).returncode == 0
rig.finish(
    restored and not rig.Conn(new)("EXISTS", "second"),
    f"a restore without the last reported mark {'exited with 0' if restored else 'failed'}",
)
