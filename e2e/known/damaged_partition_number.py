"""A bit flips in the partition number of the only copy's last write. Another partition stops, and its own serves without it."""

import os
import time

import rig

addrs, key = rig.hosts(1), rig.key_of(0, 16)
nodes = rig.cluster(addrs)
conn, value = rig.Conn(addrs[0]), os.urandom(8).hex().encode()
conn.load(("SET", rig.key_of(p, 16), "old") for p in range(16))
time.sleep(2)
conn("SET", key, value)
rig.kill(*nodes)
with open(f"{rig.DIR}/n0/journal", "r+b") as journal:
    data = journal.read()
    batch = data.index(value) // 4096 * 4096
    # The header, its table, and the item's checksum and length come first.
    number = batch + 40 + 6 * int.from_bytes(data[batch + 36 : batch + 40], "little") + 8
    rig.need(data[number : number + 2] == bytes(2), "the batch has another layout")
    journal.seek(number)
    journal.write(b"\1")
rig.serve("n0", addrs[0])
got = rig.Conn(addrs[0])("GET", key) if rig.until(lambda: rig.answers(addrs[0], "GET", key), 10) else None
rig.finish(got == b"old", f"the acknowledged write reads as {got}")
