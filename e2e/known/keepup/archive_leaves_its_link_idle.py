#!/usr/bin/env python3
"""An archive takes much longer than a consumer to read one backlog over one link, since it asks for only 2 MiB in a round trip."""

from lagging import *
from rig import *

primary("--copies", 1, "--min-copies", 1)  # so that the backlog is soon written
# A slow link and a long round trip, so that four cores are no limit.
link = delay(lambda _: 0 if CONTROL else 0.04, 100e6)
archive = (BATON, "archive", f"{DIR}/archive", "--addr", ",".join(EAST))


def marks():
    return {name for _, _, names in os.walk(f"{DIR}/archive/marks") for name in names if not name.endswith(".new")}


archiver = spawn("archive", *archive)
need(until(lambda: any(a["marked"] for a in status(EAST).get("archives", [])), 40), "the archive had no mark")
stop(archiver)
load = onsale(0, 60, "--connections", 64, "--pipeline", 64)
need(until(lambda: time.sleep(0.5) or changes() > 3e6, 60), "the backlog was not written")
kill(load)

old, began = marks(), time.time()
archiver = spawn("archive", *archive, **link)
need(until(lambda: marks() - old, 90), "the archive had no new mark")
archived, mb = time.time() - began, read_mb(archiver)
kill(archiver)
began = time.time()
need(
    spawn("follow", BATON, "follow", "--until", "now", "--addr", ",".join(EAST), stdout=subprocess.DEVNULL, **link).wait(90) == 0,
    "follow failed",
)
followed = time.time() - began
finish(archived > 1.5 * followed, f"the archive read {mb:.0f} MB in {archived:.1f} s, and a consumer took {followed:.1f} s")
