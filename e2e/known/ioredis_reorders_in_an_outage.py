"""ioredis 6, like those before 5.8, resends each command by way of a random node in an outage."""

import json
import subprocess
import time

import rig

CLIENT = """
const { Cluster } = require('ioredis'), [host, port] = process.argv[1].split(':');
const client = new Cluster([{ host, port: +port }], { maxRedirections: 1000 }).on('error', () => {});
client.del('list').then(() => console.log('ready'));
process.stdin.once('data', async () => {
  await Promise.all(Array.from({ length: 50 }, (_, i) => client.rpush('list', i)));
  console.log(JSON.stringify((await client.lrange('list', 0, -1)).map(Number)));
  process.exit();
});
"""
addrs = rig.hosts(7)
nodes = rig.cluster(addrs, partitions=16)
partition = rig.status(addrs)["partitions"][rig.Conn(addrs[0])("CLUSTER", "KEYSLOT", "list") * 16 // 16384]
holders = [int(name[1:]) for name in (partition["active"], *partition["replicas"])]
other = next(addr for i, addr in enumerate(addrs) if i not in holders)
client = rig.spawn("client", "node", "-e", CLIENT, other, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
rig.need(client.stdout.readline(), "the client did not start")
rig.kill(*[nodes[i] for i in holders])
rig.need(rig.until(lambda: "CLUSTERDOWN" in str(rig.Conn(other).ask("GET", "list")), 20), "the partition is not down")
print(file=client.stdin, flush=True)
time.sleep(1)
for i in holders:
    rig.serve(f"n{i}", addrs[i])
order = json.loads(client.communicate(timeout=60)[0])
rig.finish(order != list(range(50)), f"50 RPUSHes were applied as {order[:8]}")
