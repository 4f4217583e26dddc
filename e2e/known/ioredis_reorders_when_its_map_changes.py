"""ioredis learns of a new active while it has writes on their way to the old one. Its next writes overtake those."""

import subprocess
import time

import rig

CLIENT = """
const { Cluster } = require('ioredis'), [host, port] = process.argv[1].split(':');
let wrong = 0;
Promise.all(Array.from({ length: 8 }, async (_, i) => {
  const client = new Cluster([{ host, port: +port }], { slotsRefreshInterval: 20 + 70 * i });
  await client.ping();
  let sent = 0;
  setInterval(() => { const place = ++sent; client.incr(`{n}${i}`).then(count => wrong += count != place); }, 1);
})).then(() => console.log('ready'));
process.stdin.on('data', () => console.log(wrong));
"""


def case(pair: rig.Pair) -> tuple[bool, str]:
    client = rig.spawn("client", "node", "-e", CLIENT, pair.old, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    rig.need(client.stdout.readline(), "the clients did not start")
    for _ in range(100):
        pair.move()
        pair.old, pair.new = pair.new, pair.old
        time.sleep(0.7)
        print(file=client.stdin, flush=True)
        wrong = int(client.stdout.readline())
        if wrong:
            break
    rig.kill(client)
    return wrong > 0, f"{wrong} INCRs ran out of order"


rig.compare("n", case, failover=True)
