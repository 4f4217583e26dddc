"""A gateway that hides crashes, with two limited users. User b has loaded a script."""

import os
import re
import signal
import time

import guarded
import rig

addrs, _, _ = guarded.start("a data a-pw prefix=a:", "b data b-pw prefix=b:", nodes=1)
addr = rig.address(210)
flags = ("--users-file", guarded.USERS, "--handover", rig.DIR + "/h", "--supervise", "--hide-crashes")
rig.spawn("g", rig.BATON, "gateway", "--listen", addr, "--addr", addrs[0], "--workers", 1, *flags)
rig.need(rig.until(lambda: guarded.serves(addr), 10), rig.log_of("g"))
a, b = guarded.login(addr, "a"), guarded.login(addr, "b")
sha = b("SCRIPT", "LOAD", "return 5")
b("EVALSHA", sha, 1, "b:1")


def run_after_a_crash():
    time.sleep(2)
    os.kill(int(re.search(rb"process_id:(\d+)", guarded.login(addr, "ops")("INFO", "server"))[1]), signal.SIGKILL)
    time.sleep(2)
    return b.ask("EVALSHA", sha, 1, "b:1")
