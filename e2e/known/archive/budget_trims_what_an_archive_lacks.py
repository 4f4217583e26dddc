#!/usr/bin/env python3
"""History passes a set budget while an archiver is frozen. The archive then has a gap."""

import os
import signal

import archives
import rig

archiver = archives.start("--history-budget", "16MiB", "--journal-size", "128MiB")
archiver.send_signal(signal.SIGSTOP)
conn, filler = rig.Conn(archives.addrs[0]), os.urandom(1 << 20)
for _ in range(300):
    conn("SET", "filler", filler)
rig.until(lambda: rig.status(archives.addrs)["nodes"][0].get("last_trims"), 10)
archiver.send_signal(signal.SIGCONT)
rig.need(archives.reports_a_mark(), "the archive did not go on")
gaps = rig.log_of("archive").count("has a gap")
rig.finish(gaps, f"gaps in the archive: {gaps}")
