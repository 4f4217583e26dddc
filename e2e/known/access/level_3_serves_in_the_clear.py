#!/usr/bin/env python3
"""A node with no certificate, whose upgrade from v0.3.0 is not finished, serves on an address that is not loopback."""

import os
import subprocess

import rig

os.environ["BATON_PASSWORD"] = "a-password-of-this-case"
os.environ["BATON_SECRET"] = "a-secret-of-this-case-that-is-long-enough"
subprocess.run(["ip", "address", "add", "10.20.42.1/32", "dev", "lo"], check=True)
addrs = [f"10.20.42.1:{rig.PORT}"]
new, rig.BATON = rig.BATON, os.environ["OLD_BATON"]
rig.stop(rig.cluster(addrs, partitions=1)[0])
rig.BATON = new
node = rig.serve("n0", addrs[0])
serves = rig.until(lambda: rig.answers(addrs[0], "AUTH", os.environ["BATON_PASSWORD"]), 30)
rig.finish(serves, "it took a password without TLS" if serves else f"it did not serve, and its exit code is {node.poll()}")
