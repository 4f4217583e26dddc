import { Cluster } from 'ioredis';
import { nodes, recommended, script, serve } from './driver.js';

function connectAsRecommended() {
  const cluster = new Cluster(nodes, {
    slotsRefreshInterval: 500,
    slotsRefreshTimeout: 500,
    redisOptions: { connectTimeout: 1000, socketTimeout: 2000 },
  });
  return cluster;
}

const cluster = recommended ? connectAsRecommended() : new Cluster(nodes);
cluster.on('error', () => {}); // the commands fail too

await serve(async ({ kind, keys, member }) => {
  if (kind === 'command') return cluster.sadd(keys[0], member);
  if (kind === 'script') return cluster.eval(script, 2, ...keys, member);
  const results = await cluster.multi().sadd(keys[0], member).sadd(keys[1], member).exec();
  if (results?.length !== 2 || results.some(([error]) => error)) throw new Error(`EXEC gave ${results}`);
});
