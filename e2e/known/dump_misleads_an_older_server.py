"""A stream's DUMP at two lengths has an entry that servers before Valkey 9.1 and Redis 8.8 take for one byte longer.

This finds the end of the listpack as they do. A byte more or less in the string is the control."""

import struct

import rig

addrs = rig.hosts(1)
rig.cluster(addrs, partitions=1)
conn = rig.Conn(addrs[0])


def misread(size):
    conn("XADD", size, "*", "field", "x" * size)
    entry = b"\xf0" + struct.pack("<I", size) + b"x" * size
    _, found, rest = conn("DUMP", size).partition(entry)
    rig.need(found, "the payload lacks the string")
    back_length = 1 + sum(len(entry) >= bound for bound in (128, 16383, 2097151))
    return rest[back_length + 2] != 0xFF  # the end follows the count of the items


sizes = (16_378, 2_097_146)
rig.need(not any(misread(size + step) for size in sizes for step in (-1, 1)), "the control failed")
wrong = [size for size in sizes if misread(size)]
rig.finish(wrong, f"an older server would lose its place after strings of {wrong} bytes")
