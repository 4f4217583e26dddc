"""A direct pipeline arrives in two parts 300 ms apart, and its key moves to that node in between. The second write overtakes the first."""

import time

import rig


def case(pair: rig.Pair) -> tuple[bool, str]:
    conn, commands = rig.Conn(pair.new), [("SET", "k", 1), ("SET", "k", 2)]
    conn.send(commands[0])
    time.sleep(0.1)  # a node holds a redirect for 20 ms, and a move within those would make it needless
    pair.move()
    time.sleep(0.2)
    conn.send(commands[1])
    replies = [conn.read() for _ in commands]
    conn.load(command for command, reply in zip(commands, replies) if isinstance(reply, rig.Refused))
    value = conn("GET", "k")
    return value != b"2", f"after the resend k is {value}"


rig.compare("k", case)
