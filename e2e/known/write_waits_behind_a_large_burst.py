"""Through a gateway, one client sends over 2 MiB of slow scripts at once. Another client's write times out behind them."""

import time

import rig

SCRIPT = "for i = 1, tonumber(ARGV[1]) do end return redis.call('INCR', KEYS[1])"
addrs = rig.hosts(1)
rig.cluster(addrs, partitions=1)
gateway = rig.gateway(addrs)[0]
burster, other = rig.Conn(gateway, 60), rig.Conn(gateway, 60)
for _ in range(100):  # after which it may have many under way
    burster("EVAL", SCRIPT, 1, "n", 1)
burster.send(*[("EVAL", SCRIPT, 1, "n", 3_000_000, "x" * 16_000)] * 250)
time.sleep(0.5)
reply = other.ask("INCR", "other")
rig.finish(isinstance(reply, rig.Refused), f"the write got {reply}")
