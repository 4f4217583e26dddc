"""A follower is killed, together with the process that is writing a line of 4 MiB for it. The pipe is left with part of that line."""

import os
import signal
import subprocess
from pathlib import Path

import rig

addrs = rig.hosts(1)
rig.cluster(addrs, partitions=1)
rig.Conn(addrs[0])("SET", "k", "x" * (4 << 20))
follower = rig.spawn("follow", rig.BATON, "follow", "--addr", addrs[0], stdout=subprocess.PIPE)
output = follower.stdout.read(1)
helpers = [int(pid) for path in Path(f"/proc/{follower.pid}/task").glob("*/children") for pid in path.read_text().split()]
rig.kill(follower)
for pid in helpers:
    os.kill(pid, signal.SIGKILL)
output += follower.stdout.read()
rig.finish(not output.endswith(b"\n"), f"the reader got {len(output)} bytes, which end in {output[-3:]}")
