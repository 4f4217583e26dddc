"""A direct client's map is over 30 minutes old, and names a node that has lost its partition since. KEYS there misses every key.

So as not to wait that long, this case builds a program in which those 30 minutes are 2 s.
"""

import json
import pathlib
import subprocess
import time

import rig

root = pathlib.Path(__file__).resolve().parents[2]
source, patched, overlay = root / "internal/front/command/sweep.go", pathlib.Path(rig.DIR, "sweep.go"), pathlib.Path(rig.DIR, "overlay")
before, found, after = source.read_text().partition("sweepReach = 30 * time.Minute")
rig.need(found, "the limit has changed")
patched.write_text(before + "sweepReach = 2 * time.Second" + after)
overlay.write_text(json.dumps({"Replace": {str(source): str(patched)}}))
rig.BATON = f"{rig.DIR}/baton"
subprocess.run(["go", "build", "-overlay", overlay, "-o", rig.BATON, "./cmd/baton"], cwd=root, check=True)

addrs = rig.hosts(3)
rig.cluster(addrs, partitions=1)
old = rig.active(addrs)
rig.Conn(addrs[old])("SET", "k", 1)
rig.must(addrs, "move", 0, f"n{(old + 1) % 3}")
time.sleep(4)
keys = rig.Conn(addrs[old]).ask("KEYS", "*")
rig.finish(keys == [], f"with one key, the only node of the old map gave {keys}")
