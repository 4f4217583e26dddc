"""A connection that has been quick sends many slow scripts at once. Another client of its gateway gets an error."""

import time

import rig

SCRIPT = "for i = 1, tonumber(ARGV[1]) do end return redis.call('INCR', KEYS[1])"

addrs = rig.hosts(3)
rig.cluster(addrs)
gateway, _ = rig.gateway(addrs, "--workers", 1)
burster, neighbour = rig.Conn(gateway, 60), rig.Conn(gateway, 60)
began = time.time()
burster("EVAL", SCRIPT, 1, "{a}n", 1_000_000)
count = min(1000, int(10 / (time.time() - began)))
for _ in range(200):
    burster("EVAL", SCRIPT, 1, "{a}n", 1)
burster.send(*[("EVAL", SCRIPT, 1, "{a}n", 2_000_000)] * count)
time.sleep(0.1)
reply = neighbour.ask("INCR", "{a}other")
rig.finish(isinstance(reply, rig.Refused), f"behind {count} slow scripts, another client's INCR got {reply}")
