"""ioredis and node-redis drop their connections to a node that has lost all its slots, and so miss messages."""

import json
import subprocess
import time

import rig

CLIENT = """
const { Cluster } = require(require.resolve('ioredis', { paths: [require.resolve('bull')] })), [host, port] = process.argv[1].split(':');
const pause = () => new Promise(r => setTimeout(r, 2000)), heard = { ioredis: new Set(), 'node-redis': new Set() };
process.on('uncaughtException', console.error);  // either may throw as it drops a connection
(async () => {
  const io = new Cluster([{ host, port: +port }], { shardedSubscribers: true, slotsRefreshInterval: 500 }).on('smessage', (_, m) => heard.ioredis.add(m));
  const nr = await require('redis').createCluster({ rootNodes: [{ socket: { host, port } }] }).on('error', () => {}).connect();
  await pause();
  await io.ssubscribe('ch');
  await nr.sSubscribe('ch', m => heard['node-redis'].add(m));
  setInterval(() => nr.get('ch').catch(() => {}), 100);  // a redirect makes it fetch the map
  console.log('ready');
  process.stdin.once('data', async () => {
    await pause();
    console.log(JSON.stringify(heard, (_, v) => v instanceof Set ? v.size : v));
    process.exit();
  });
})();
"""


def case(pair: rig.Pair) -> tuple[bool, str]:
    client = rig.spawn("client", "node", "-e", CLIENT, pair.old, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    rig.need(client.stdout.readline(), "the clients did not start")
    publisher, sent, end = rig.Conn(pair.old), 0, 0.0
    drain = (rig.must, pair.addrs, "drain", f"n{pair.addrs.index(pair.old)}")
    mover = rig.background(*drain) if pair.server == "Baton" else rig.background(pair.move)
    while mover.is_alive() or time.time() < end:
        end = time.time() + 2 if mover.is_alive() else end
        reply = publisher("SPUBLISH", "ch", sent)
        if not isinstance(reply, rig.Refused):
            sent += 1
        elif str(reply).startswith("MOVED"):
            publisher = rig.Conn(str(reply).split()[2])
    missed = {name: sent - count for name, count in json.loads(client.communicate("\n", 60)[0]).items()}
    return any(missed.values()), f"they missed {missed} of {sent}"


rig.compare("ch", case, failover=True)
