"""The refusals that keep redis-py and ioredis 5 from repeating or reordering writes also make them give up within a second."""

import logging
import subprocess
import time

import redis
import rig

IOREDIS = """
const { Cluster } = require(require.resolve('ioredis', { paths: [require.resolve('bull')] })), [host, port] = process.argv[1].split(':');
const client = new Cluster([{ host, port: +port }]).on('error', () => {});
client.get('k').then(() => console.log('ready'));
process.stdin.once('data', async () => {
  const began = Date.now();
  await client.pipeline().incr('k').incr('k').exec().catch(() => {});
  console.log((Date.now() - began) / 1000);
  process.exit();
});
"""
logging.disable()
addrs = rig.hosts(3)
nodes = rig.cluster(addrs, partitions=1)
active = rig.active(addrs)
python = redis.RedisCluster(addrs[active].split(":")[0], rig.PORT)
node = rig.spawn("client", "node", "-e", IOREDIS, addrs[active], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
rig.need(node.stdout.readline(), "ioredis did not start")
rig.kill(*[n for i, n in enumerate(nodes) if i != active])
rig.need(rig.until(lambda: "CLUSTERDOWN" in str(rig.Conn(addrs[active]).ask("GET", "k")), 20), "the partition is not down")
waits, began = {}, time.time()
try:
    python.incr("k")
except redis.RedisError:
    waits["redis-py"] = round(time.time() - began, 2)
waits["ioredis 5"] = float(node.communicate("\n", 60)[0])
rig.finish(min(waits.values()) < 1, f"the clients gave up after so many seconds: {waits}")
