import { createClient, createCluster, WatchError } from 'redis';
import { nodes, options, script, serve } from './driver.js';

async function connectAsRecommended() {
  const cluster = createCluster({
    rootNodes: nodes.map((socket) => ({ socket })),
    defaults: {
      pingInterval: 250,
      socket: { connectTimeout: 1000, socketTimeout: 1800, reconnectStrategy: 100 },
    },
  });
  await cluster.on('error', console.error).connect();
  setInterval(() => {
    cluster._slots.rediscover().catch(console.error);
    for (const node of cluster.masters) node.client?.ping().catch(console.error);
  }, 500).unref();
  const waiting = await createCluster({ rootNodes: nodes.map((socket) => ({ socket })) }).on('error', console.error).connect();
  return Object.assign(cluster, { waiting });
}

console.error = () => {}; // the commands fail too
const login = { username: options.user, password: options.password };
const protocol = options.protocol ? { RESP: options.protocol } : {};
const connectToOne = () => createClient({ socket: nodes[0], ...login, ...protocol }).on('error', console.error).connect();

function connect() {
  if (options.recommended) return connectAsRecommended();
  if (!options.cluster) return connectToOne();
  return createCluster({ rootNodes: nodes.map((socket) => ({ socket })), defaults: login, ...protocol }).on('error', console.error).connect();
}

/** @type {any} Commands are called by name. */
const client = await connect();

/** @type {any} A watch belongs to a connection, which others' transactions must not share. */
let watcher;

/**
 * @param {string} key
 * @param {string} name
 */
async function watch(key, name) {
  watcher ??= await connect();
  // The cluster client has no WATCH of its own.
  const node = options.cluster ? await watcher.getNodeClientForKey(key) : watcher;
  await node.watch(key);
  const next = Number(await node.get(key)) + 1;
  if (name) await node[name](key);
  try {
    await node.multi().set(key, next).exec();
    return next;
  } catch (error) {
    if (error instanceof WatchError) return [];
    throw error;
  }
}

await serve(async ({ kind, name, keys, args }) => {
  if (kind === 'watch') return watch(keys[0], name);
  if (kind === 'script') return client.eval(script, { keys, arguments: [name, ...args] });
  if (kind === 'pipeline') return Promise.all(keys.map((key) => client[name](key, ...args)));
  if (kind === 'transaction') return keys.reduce((multi, key) => multi[name](key, ...args), client.multi()).exec();
  if (name === 'BLPOP') return (client.waiting ?? client).blPop(keys, Number(args[0]));
  if (name === 'COMPUTE') return Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, Number(args[0])); // holds the event loop
  if (name === 'ZADD') return client.zAdd(keys[0], { score: Number(args[0]), value: args[1] });
  if (name === 'ZPOPMIN') return Object.values((await client.zPopMin(keys[0])) ?? {});
  const takesAList = ['MGET', 'MSET', 'DEL', 'UNLINK', 'EXISTS'].includes(name);
  return takesAList ? client[name]([...keys, ...args]) : client[name](...keys, ...args);
});
