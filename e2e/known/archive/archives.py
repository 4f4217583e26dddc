"""A lone node with an archive in a folder."""

import pathlib
import time

import rig

addrs, dest = rig.hosts(1), pathlib.Path(rig.DIR, "archive")


def start(*flags):
    rig.cluster(addrs, *flags, partitions=1)
    rig.Conn(addrs[0])("SET", "first", "sold")
    archiver = rig.spawn("archive", rig.BATON, "archive", dest, "--addr", addrs[0], "--every", "100ms")
    rig.need(reports_a_mark(), "there is no mark")
    return archiver


def reports_a_mark():
    """Writes a key, and waits until the status has a later mark."""
    rig.Conn(addrs[0])("INCR", "marks")
    written = time.time() + 0.1

    def fresh():
        since = time.time() - written
        return any(a.get("marked") and a["age_seconds"] < since for a in rig.status(addrs).get("archives") or [])

    return rig.until(fresh, 30)


def restore(*flags):
    rig.serve("new", rig.address(100))
    return rig.baton([rig.address(100)], "restore", dest, *flags)


def spoil_a_snapshot(spoil):
    start()
    spoil(next(dest.glob("snapshots/**/partition-*")))
    reported = reports_a_mark()
    result = restore()
    rig.finish(
        reported and result.returncode,
        f"a later mark was {'' if reported else 'not '}reported, and a restore exited with {result.returncode}",
    )
