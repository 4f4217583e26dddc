#!/usr/bin/env python3
"""The Go examples in a release archive do not build. The control builds those of the checkout."""

import os
import subprocess
import sys

import rig

root = os.environ["SRC"]
if "--control" not in sys.argv:
    subprocess.run([root + "/scripts/release", "v1.0.0", "linux/amd64"], env={**os.environ, "DIST": rig.DIR}, check=True)
    subprocess.run(["tar", "-xzf", "baton-v1.0.0-linux-amd64.tar.gz"], cwd=rig.DIR, check=True)
    root = rig.DIR + "/baton-v1.0.0-linux-amd64"
if not os.path.exists(root + "/examples/indexer"):
    rig.finish(False, "the archive has no Go examples")
result = subprocess.run(
    ["go", "build", "-o", rig.DIR + "/bin/", "./indexer", "./fraud"], cwd=root + "/examples", capture_output=True, text=True, check=False
)
rig.finish(result.returncode, result.stderr.strip().split("\n")[0] or "both examples build")
