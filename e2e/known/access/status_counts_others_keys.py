#!/usr/bin/env python3
"""A user who is limited to a prefix, and has no keys, learns from the status how many the others have."""

import json
import os
import subprocess

import guarded
import rig

(node,), front, _ = guarded.start("a data a-pw prefix=a:", "b data b-pw prefix=b:", nodes=1)
guarded.login(front, "b").load([("SET", f"b:{i}", 1) for i in range(7)])
os.environ["BATON_PASSWORD"] = "a-pw"


def count():
    status = subprocess.run([rig.BATON, "status", "--json", "--addr", node, "--user", "a"], capture_output=True, check=False).stdout
    return status and json.loads(status)["nodes"][0].get("keys")


rig.finish(rig.until(lambda: count() == 7, 10), f"a was told of {count()} keys of b's")
