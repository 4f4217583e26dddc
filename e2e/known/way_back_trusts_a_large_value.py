"""Both sides have lost the way back's name, and Redis has an older sorted set of 1,000,000 members. The way back must refuse."""

import rig

addrs = rig.hosts(1)
nodes = rig.cluster(addrs, partitions=4)
redis, _ = rig.valkey()
r, url = rig.Conn(redis, 60), f"redis://{redis}"
r.load(("ZADD", "board", *(x for j in range(1000) for x in (j, f"user:{i}:{j}"))) for i in range(1000))
print("MEMORY USAGE", r("MEMORY", "USAGE", "board", "SAMPLES", 0) >> 20, "MiB; DUMP", len(r("DUMP", "board")) >> 20, "MiB")
rig.must(addrs, "import", "--until", "now", url)
rig.Conn(addrs[0], 60).load(("ZADD", "board", 5000, f"new:{i}") for i in range(1000))
rig.must(addrs, "backup", f"{rig.DIR}/b")
rig.kill(*nodes)
rig.serve("restored", addrs[0])
rig.must(addrs, "restore", f"{rig.DIR}/b")
run = rig.baton(addrs, "follow", "--name", "back", "--from", "now", "--until", "now", "--redis", url)
rig.finish(
    run.returncode == 0,
    f"the way back exited with {run.returncode}; Redis lacks {rig.Conn(addrs[0])('ZCARD', 'board') - r('ZCARD', 'board')} members",
)
