"""What the cases of a hidden crash share."""

import glob
import os
import signal
import time
from pathlib import Path

import rig


def gateway(addrs, *flags):
    """Returns the address of a gateway that hides crashes, and its supervisor."""
    addr, supervisor = rig.gateway(addrs, "--supervise", "--hide-crashes", "--handover", f"{rig.DIR}/handover", *flags)
    time.sleep(1.2)  # a crash in the first second is not hidden
    return addr, supervisor


def children(supervisor):
    pids = []
    for path in glob.glob("/proc/[0-9]*/stat"):
        try:
            words = Path(path).read_text().split()
        except OSError:
            continue
        if int(words[3]) == supervisor.pid and words[2] != "Z":
            pids.append(int(words[0]))
    rig.need(pids, "the supervisor has no gateway")
    return pids


def crash(pids):
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
