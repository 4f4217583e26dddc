"""A connection that calls itself a gateway can go on writing for 5 s after its password has been removed."""

import contextlib
import os
import pathlib
import signal
import time

import rig

passwords = pathlib.Path(rig.DIR, "passwords")
passwords.write_text("the-new-password\nthe-old-password\n")
passwords.chmod(0o600)
os.environ["BATON_PASSWORD"] = "the-new-password"
addrs = rig.hosts(1)
[node] = rig.cluster(addrs, "--password-file", passwords, partitions=1)
conn = rig.Conn(addrs[0])
conn("AUTH", "the-old-password")
conn("CLIENT", "SETNAME", "gateway")
passwords.write_text("the-new-password\n")
node.send_signal(signal.SIGHUP)
time.sleep(2)
rig.need(not rig.answers(addrs[0], "AUTH", "the-old-password"), "the password was not removed")
reply = None
with contextlib.suppress(OSError):
    reply = conn.ask("SET", "k", 1)
rig.finish(reply == b"OK", f"2 s after its password was removed, a write got {reply}")
