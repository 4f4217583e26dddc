"""Another program writes a key to Redis while no way back runs, and a restore then takes changes back. The way back deletes the key."""

import rig

addrs = rig.hosts(1)
nodes = rig.cluster(addrs, partitions=1)
redis_addr, _ = rig.valkey()
redis = rig.Conn(redis_addr)
back = ("follow", "--name", "back", "--from", "now", "--until", "now", "--redis", f"redis://{redis_addr}")
rig.must(addrs, *back)
rig.Conn(addrs[0])("SET", "kept", 1)
rig.must(addrs, "backup", f"{rig.DIR}/backup")
rig.Conn(addrs[0])("SET", "ours", 1)
rig.must(addrs, *back)
redis("SET", "theirs", 1)
rig.kill(*nodes)
rig.serve("restored", addrs[0])
rig.must(addrs, "restore", f"{rig.DIR}/backup")
code = rig.baton(addrs, *back).returncode
rig.finish(not redis("EXISTS", "theirs"), f"the way back exited with {code}, and Redis has {redis('KEYS', '[ot]*')}")
