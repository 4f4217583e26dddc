import { createCluster } from 'redis';
import { nodes, recommended, script, serve } from './driver.js';

async function connectAsRecommended() {
  const cluster = createCluster({
    rootNodes: nodes.map((socket) => ({ socket })),
    defaults: {
      pingInterval: 250,
      socket: { connectTimeout: 1000, socketTimeout: 1500, reconnectStrategy: 100 },
    },
  });
  await cluster.on('error', console.error).connect();
  setInterval(() => cluster._slots.rediscover().catch(console.error), 500).unref();
  return cluster;
}

const rootNodes = nodes.map((socket) => ({ socket }));
console.error = () => {}; // the commands fail too
const cluster = await (recommended ? connectAsRecommended() : createCluster({ rootNodes }).on('error', console.error).connect());

await serve(async ({ kind, keys, member }) => {
  if (kind === 'command') return cluster.sAdd(keys[0], member);
  if (kind === 'script') return cluster.eval(script, { keys, arguments: [member] });
  return cluster.multi().sAdd(keys[0], member).sAdd(keys[1], member).exec();
});
