import { Cluster, Redis } from 'ioredis';
import { nodes, options, script, serve } from './driver.js';

function connectAsRecommended() {
  const cluster = new Cluster(nodes, {
    slotsRefreshInterval: 500,
    slotsRefreshTimeout: 500,
    redisOptions: { connectTimeout: 1000 },
  });
  return cluster;
}

function connect() {
  if (options.recommended) return connectAsRecommended();
  const redisOptions = { username: options.user, password: options.password, ...(options.protocol && { protocol: options.protocol }) };
  return options.cluster ? new Cluster(nodes, { redisOptions }) : new Redis({ ...nodes[0], ...redisOptions });
}

const ignore = () => {}; // the commands fail too
const client = connect().on('error', ignore);
client.defineCommand('each', { lua: script });

/** @type {Redis | Cluster | undefined} A watch belongs to a connection, which others' transactions must not share. */
let watcher;

/**
 * Calls the method for a command.
 * @param {any} target
 * @param {string} name
 * @param {(string | number)[]} args
 */
const call = (target, name, ...args) => target[name.toLowerCase()](...args);

/** @param {import('ioredis').ChainableCommander} batch */
async function finish(batch) {
  return (await batch.exec())?.map(([error, reply]) => {
    if (error) throw error;
    return reply;
  });
}

await serve(async ({ kind, name, keys, args }) => {
  if (kind === 'command') return call(client, name, ...keys, ...args);
  if (kind === 'script') return call(client, 'each', keys.length, ...keys, name, ...args);
  if (kind === 'watch') {
    watcher ??= connect().on('error', ignore);
    await watcher.watch(keys[0]);
    const next = Number(await watcher.get(keys[0])) + 1;
    if (name) await call(watcher, name, keys[0]);
    return (await finish(watcher.multi().set(keys[0], next))) ? next : [];
  }
  const batch = kind === 'transaction' ? client.multi() : client.pipeline();
  for (const key of keys) call(batch, name, key, ...args);
  return (await finish(batch)) ?? Promise.reject(new Error('EXEC gave null'));
});
