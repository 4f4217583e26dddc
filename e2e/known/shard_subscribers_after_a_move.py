"""On a node, after a move, ioredis hears a shard channel twice, and node-redis goes on hearing one that it has left."""

import json
import subprocess

import rig

CLIENT = """
const { Cluster } = require(require.resolve('ioredis', { paths: [require.resolve('bull')] })), [host, port] = process.argv[1].split(':');
const pause = () => new Promise(r => setTimeout(r, 2000)), heard = { ioredis: 0, 'node-redis': 0 };
(async () => {
  const io = new Cluster([{ host, port: +port }], { shardedSubscribers: true, slotsRefreshInterval: 500 }).on('smessage', () => heard.ioredis++);
  const nr = await require('redis').createCluster({ rootNodes: [{ socket: { host, port } }] }).on('error', () => {}).connect();
  await pause();
  await io.ssubscribe('ch');
  await nr.sSubscribe('ch', () => heard['node-redis']++);
  console.log('ready');
  process.stdin.once('data', async () => {
    await nr.get('ch');  // a redirect makes it fetch the map
    await nr.sUnsubscribe('ch');
    await pause();
    await nr.sPublish('ch', 'x');
    await pause();
    console.log(JSON.stringify(heard));
    process.exit();
  });
})();
"""
addrs = rig.hosts(3)
rig.cluster(addrs)
client = rig.spawn("client", "node", "-e", CLIENT, addrs[0], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
rig.need(client.stdout.readline(), "the clients did not start")
home = rig.Conn(addrs[0])("CLUSTER", "KEYSLOT", "ch") * 16 // 16384
rig.must(addrs, "move", home, f"n{(rig.active(addrs, home) + 1) % 3}")
heard = json.loads(client.communicate("\n", 60)[0])
rig.finish(heard != {"ioredis": 1, "node-redis": 0}, f"one message was heard so many times: {heard}")
