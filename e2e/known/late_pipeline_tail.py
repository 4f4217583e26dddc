"""A direct pipeline arrives in two parts 200 ms apart, and its partition moves to that node in between. The second write overtakes the first."""

import time

import rig

addrs = rig.hosts(3)
rig.cluster(addrs, partitions=1)
target = (rig.active(addrs) + 1) % 3
conn, commands = rig.Conn(addrs[target]), [("SET", "k", 1), ("SET", "k", 2)]
conn.send(commands[0])
rig.must(addrs, "move", 0, f"n{target}")
time.sleep(0.2)
conn.send(commands[1])
replies = [conn.read() for _ in commands]
conn.load(command for command, reply in zip(commands, replies) if isinstance(reply, rig.Refused))
value = conn("GET", "k")
rig.finish(value != b"2", f"the replies were {replies}, and after the resend k is {value}")
