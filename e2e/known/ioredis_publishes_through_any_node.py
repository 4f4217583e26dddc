"""ioredis's cluster client sends a PUBLISH to another node than the SET before it, so a subscriber can read the old value."""

import subprocess

import rig

CLIENT = """
const { Cluster } = require('ioredis'), [host, port] = process.argv[1].split(':');
(async () => {
  const [writer, reader, subscriber] = [0, 1, 2].map(() => new Cluster([{ host, port: +port }]));
  const large = 'x'.repeat(8 << 20);
  await subscriber.subscribe('news');
  let early = 0;
  for (let i = 0; i < 500 && !early; i++) {
    const heard = new Promise(resolve => subscriber.once('message', (_, key) => resolve(reader.exists(key))));
    await Promise.all([writer.set(`k${i}`, large), writer.publish('news', `k${i}`)]);
    early += 1 - await heard;
    await writer.del(`k${i}`);
  }
  console.log(early);
  process.exit();
})();
"""


def case(server: str) -> tuple[bool, str]:
    if server.lower() == "baton":
        rig.cluster(addrs := rig.hosts(3))
    else:
        addrs, _ = rig.valkey_cluster()
    early = int(subprocess.run(["node", "-e", CLIENT, addrs[0]], stdout=subprocess.PIPE, timeout=120, check=True).stdout)
    return early > 0, f"{early} message passed its write"


rig.compare_servers(case)
