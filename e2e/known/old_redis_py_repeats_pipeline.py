"""While one partition is down, redis-py 4.3 on its default options repeats a direct pipeline's writes on the others."""

import subprocess
import time

import rig

CLIENT = """
import contextlib, logging, redis, sys
logging.disable()
host, port = sys.argv[1].split(":")
with contextlib.suppress(redis.RedisError):
    redis.RedisCluster(host, int(port)).pipeline().incr(sys.argv[2]).get(sys.argv[3]).execute()
"""
addrs = rig.hosts(4)
nodes = rig.cluster(addrs, partitions=64)
for node in nodes[3], nodes[2]:
    rig.kill(node)
    time.sleep(3)
keys = [rig.key_of(p, 64) for p in range(64)]
good = next((key for key in keys if rig.Conn(addrs[0]).ask("GET", key) is None), None)
down = next((key for key in keys if "no active" in str(rig.Conn(addrs[1]).ask("GET", key))), None)
rig.need(good and down, "no partition serves on one node while another is down on the other")
subprocess.run(["/usr/bin/python3", "-c", CLIENT, addrs[0], good, down], check=True, timeout=60)  # Debian's
count = int(rig.Conn(addrs[0])("GET", good) or 0)
rig.finish(count > 1, f"a pipeline with one INCR added {count}")
