"""A node that is adrift sends ioredis to one without slots. It then resends each command by way of a random node."""

import signal
import subprocess
import time

import rig

CLIENT = """
const { Cluster } = require('ioredis'), [host, port] = process.argv[1].split(':'), end = Date.now() + 24000;
const client = new Cluster([{ host, port: +port }]).on('error', () => {});
let wrong = 0;
Promise.all(Array.from({ length: 30 }, async () => {
  while (Date.now() < end) {
    const key = 'k' + Math.random(), lengths = await Promise.all([1, 2, 3, 4].map(i => client.rpush(key, i))).catch(() => null);
    if (lengths && `${lengths}` != '1,2,3,4') wrong++;
    await new Promise(r => setTimeout(r, 20 + Math.random() * 60));
  }
})).then(() => process.stdout.write(`${wrong}`, () => process.exit()));
"""
addrs = rig.hosts(5)
nodes = rig.cluster(addrs, partitions=2)
actives = [rig.active(addrs, p) for p in range(2)]
others = [node for i, node in enumerate(nodes) if i not in actives]
client = rig.spawn("client", "node", "-e", CLIENT, addrs[actives[0]], stdout=subprocess.PIPE)
for _ in range(5):
    for wait, what in (3, signal.SIGSTOP), (1.3, signal.SIGCONT):
        time.sleep(wait)
        for node in others:
            node.send_signal(what)
wrong = int(client.communicate(timeout=60)[0])
rig.finish(wrong > 0, f"{wrong} lists were written out of order, with no error")
