#!/usr/bin/env python3
"""Two clusters' backups start together with one DEST. In a folder the second is refused. In a bucket both exit with 0."""

import sys
import time

import depot
import rig

depot.bucket()
depot.on_request(lambda request: time.sleep(0.02))
dest = f"{rig.DIR}/monday" if "--control" in sys.argv else "s3://backups/monday"
addrs = rig.hosts(2)
for i, addr in enumerate(addrs):
    rig.serve(f"n{i}", addr)
    rig.must([addr], "init", "--partitions", 16)
    rig.Conn(addr)("SET", "cluster", i)
backups = [depot.tool(f"backup{i}", [addr], "backup", dest) for i, addr in enumerate(addrs)]
codes = [backup.wait(60) for backup in backups]
rig.finish(
    codes == [0, 0], f"they exited with {codes}; DEST holds one: {depot.last_line(rig.baton(addrs[:1], 'backup', dest, '--verify'))}"
)
