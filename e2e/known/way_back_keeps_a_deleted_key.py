"""A restore loses the way back's name, and Redis goes back to before it too. The next run leaves a deleted key there."""

import rig

addrs = rig.hosts(1)
nodes = rig.cluster(addrs, partitions=1)
redis_addr, server = rig.valkey()
rig.Conn(redis_addr)("SET", "cart", "old")
rig.Conn(redis_addr)("SAVE")
rig.Conn(redis_addr)("DEL", "cart")
rig.must(addrs, "import", "--until", "now", f"redis://{redis_addr}")
rig.must(addrs, "backup", f"{rig.DIR}/backup")
back = ("follow", "--name", "back", "--from", "now", "--until", "now", "--redis", f"redis://{redis_addr}")
rig.must(addrs, *back)
rig.kill(server, *nodes)
rig.valkey()
rig.serve("restored", addrs[0])
rig.must(addrs, "restore", f"{rig.DIR}/backup")
code = rig.baton(addrs, *back).returncode
cart = rig.Conn(redis_addr)("GET", "cart")
rig.finish(code == 0 and cart is not None, f"the way back exited with {code}, and Redis has {cart}")
