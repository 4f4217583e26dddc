#!/usr/bin/env python3
"""A write that starts late behind a hidden pause, and meets another client's script of 1 s, gets UNKNOWN."""

from rig import *

PAUSE = 1.4
SCRIPT = "local x = 0 for i = 1, tonumber(ARGV[1]) do x = x + 1 end return redis.call('incr', KEYS[1])"

addrs = hosts(3)
nodes = cluster(addrs)
conn = Conn(gateway(addrs)[0])
key, home = key_of(0, 16), active(addrs, 0)
far = next(key_of(p, 16) for p in range(16) if active(addrs, p) != home)
direct = Conn(addrs[home])
began = time.time()
direct("EVAL", SCRIPT, 1, key, 3_000_000)
turns = int(3_000_000 / (time.time() - began))
conn("INCR", key)
conn("INCR", far)

for node in nodes:
    node.send_signal(signal.SIGSTOP)
began = time.time()
conn.send(("INCR", far), ("WAIT", 1, 0), ("INCR", key))
if "--control" not in sys.argv:
    direct.send(("EVAL", SCRIPT, 1, key, turns))
time.sleep(PAUSE)
for node in nodes:
    node.send_signal(signal.SIGCONT)
replies = [str(conn.read())[:11] for _ in range(3)]
finish(replies[2].startswith("UNKNOWN"), f"after a pause of {PAUSE} s, INCR, WAIT and INCR got {replies} in {time.time() - began:.2f} s")
