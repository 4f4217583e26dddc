"""Another program writes a key to Redis while no way back runs, and Baton is then flushed. The way back deletes the key."""

import rig

addrs = rig.hosts(1)
rig.cluster(addrs, partitions=1)
redis_addr, _ = rig.valkey()
redis, baton = rig.Conn(redis_addr), rig.Conn(addrs[0])
back = ("follow", "--name", "back", "--from", "now", "--until", "now", "--redis", f"redis://{redis_addr}")
rig.must(addrs, *back)
baton("SET", "ours", 1)
rig.must(addrs, *back)
redis("SET", "theirs", 1)
baton("FLUSHDB")
code = rig.baton(addrs, *back).returncode
rig.finish(not redis("EXISTS", "theirs"), f"the way back exited with {code}, and Redis has {redis('KEYS', '[ot]*')}")
