#!/usr/bin/env python3
"""One MULTI gives two keys the same lifetime while another client's script keeps the home busy. The lent key's life is counted from
before that script, so only half of the transaction is ever seen. With --control both keys are in one slot."""

import time

import rig
import spans

_, _, gateway = spans.start()
client, other = rig.Conn(gateway), rig.Conn(gateway)
seat = spans.key_in(1, "seat:")
hold = f"{{{seat}}}:hold" if spans.CONTROL else spans.key_in(9, "hold:")


def multi(*commands):
    client.send(("MULTI",), *commands, ("EXEC",))
    return [client.read() for _ in range(len(commands) + 2)][-1]


gaps = []
for _ in range(100):
    reply = multi(("SET", seat, 1, "PX", 5000), ("SET", hold, 1, "PX", 5000), ("PEXPIRETIME", seat), ("PEXPIRETIME", hold))
    gaps.append(reply[2] - reply[3])
print("with an idle home, the deadlines differ by", sorted(gaps)[50], "ms as a rule, and", max(gaps), "at most")
halves, gaps = 0, []
for _ in range(10):
    client("DEL", seat, hold)
    other.send(("EVAL", "for i = 1, 3e6 do end", 1, seat))
    time.sleep(0.01)
    reply = multi(("SET", seat, "ada", "PX", 50), ("SET", hold, "ada", "PX", 50), ("PEXPIRETIME", seat), ("PEXPIRETIME", hold))
    seen = multi(("PTTL", seat), ("PTTL", hold))
    other.read()
    if isinstance(reply, rig.Refused) or isinstance(seen, rig.Refused):
        continue
    gaps.append(reply[2] - reply[3])
    halves += seen[0] > 25 and seen[1] == -2
rig.need(gaps, "every transaction was refused")
rig.finish(
    halves,
    f"in {halves} of 10 rounds one key had most of its 50 ms left and the other was gone; deadlines differed by up to {max(gaps)} ms",
)
