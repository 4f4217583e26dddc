#!/usr/bin/env python3
"""A store is slow with snapshots, and the archive has gaps before each set is whole. The cut sets are never deleted meanwhile.
The control is BATON=the release."""

import os
import signal
import time

import depot
import rig

depot.bucket()
addrs = rig.hosts(1)
rig.cluster(addrs, "--history-budget", "16MiB", partitions=32)
conn, filler = rig.Conn(addrs[0]), os.urandom(100_000)
archiver = depot.tool("archiver", addrs, "archive", "s3://backups/a", "--keep", "4s", "--every", "300ms", "--parallel", 1)
rig.need(rig.until(lambda: depot.mark_age(addrs) < 2, 30), "no mark")
depot.on_request(lambda q: time.sleep(0.25) if q.command == "PUT" and "partition-" in q.path else None)
sets = lambda: {name.rsplit("/", 1)[0] for name in depot.objects("a/snapshots/") if "/partition-" in name}
gaps = lambda: rig.log_of("archiver").count("has a gap")
counts = []
for _ in range(6):
    archiver.send_signal(signal.SIGSTOP)
    for i in range(2000):
        conn.ask("SET", f"filler{i % 10}", filler)
    time.sleep(3)
    archiver.send_signal(signal.SIGCONT)
    time.sleep(3)
    counts.append(len(sets()))
rig.need(gaps() >= 4, f"only {gaps()} gaps")
depot.on_request(lambda q: None)
rig.finish(counts[-1] > 3, f"{gaps()} gaps with --keep 4s; sets in the store every 6 s: {counts}")
