"""A file from before the cutover is imported with --replace while the way back runs. Redis loses the keys that only it had."""

import rig

addrs = rig.hosts(1)
rig.cluster(addrs, partitions=1)
redis_addr, _ = rig.valkey()
redis, node = rig.Conn(redis_addr), rig.Conn(addrs[0])
redis("SET", "cart", "old")
redis("SAVE")
dump = redis("CONFIG", "GET", "dir")[1].decode() + "/" + redis("CONFIG", "GET", "dbfilename")[1].decode()
rig.must(addrs, "import", dump)
rig.spawn("back", rig.BATON, "follow", "--addr", addrs[0], "--name", "back", "--from", "now", "--redis", f"redis://{redis_addr}")
rig.need(rig.until(lambda: node("SET", "order", "new") and redis("EXISTS", "order"), 20), "the way back brought nothing")
redis("SET", "order", "paid")  # the applications are on Redis again
code = rig.baton(addrs, "import", "--replace", dump).returncode
lost = rig.until(lambda: not redis("EXISTS", "order"), 10)
rig.finish(lost, f"the import exited with {code}, and Redis has {redis('GET', 'order')} for a key that it had acknowledged")
