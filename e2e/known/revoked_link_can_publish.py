"""A connection that calls itself a gateway can go on publishing for 5 s after its password has been removed."""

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
link, subscriber = rig.Conn(addrs[0]), rig.Conn(addrs[0], 2)
subscriber("AUTH", "the-new-password"), subscriber("SUBSCRIBE", "news")
link("AUTH", "the-old-password")
request_id = link("ONCE.OPEN", 1, 0)[2]
link.send(("HELLO", 3, "SETNAME", "gateway"))
rig.need(link.file.readline().startswith(b"%"), "HELLO was refused")
passwords.write_text("the-new-password\n")
node.send_signal(signal.SIGHUP)
time.sleep(2)
rig.need(not rig.answers(addrs[0], "AUTH", "the-old-password"), "the password was not removed")
heard = None
with contextlib.suppress(OSError):
    link.send(("ONCE.POST", 2, 0, 2, request_id, 1, 1, 3, "PUBLISH", "news", "late"))
    heard = subscriber.read()
rig.finish(heard, f"2 s after the publisher's password was removed, a subscriber heard {heard}")
