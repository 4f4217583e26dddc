"""Redis evicts a key while no way back runs, and its counts are then reset. The way back exits with 0."""

import rig

addrs = rig.hosts(1)
rig.cluster(addrs, partitions=1)
redis_addr, _ = rig.valkey()
redis = rig.Conn(redis_addr)
back = ("follow", "--name", "back", "--from", "now", "--until", "now", "--redis", f"redis://{redis_addr}")
rig.must(addrs, *back)
rig.Conn(addrs[0])("SET", "hold", 1, "EX", 3600)
rig.must(addrs, *back)
redis("CONFIG", "SET", "maxmemory-policy", "volatile-lru", "maxmemory", 1)
rig.need(rig.until(lambda: not redis("EXISTS", "hold"), 10), "Redis evicted nothing")
redis("CONFIG", "SET", "maxmemory", 0)
redis("CONFIG", "RESETSTAT")
code = rig.baton(addrs, *back).returncode
rig.finish(code == 0, f"the way back exited with {code}, though Redis lacks a key")
