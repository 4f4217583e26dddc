// Two socket.io servers that are joined by a Redis adapter, all with default options, and a browser on the second.
// Its arguments are the adapter ("plain", "sharded" or "streams"), the library, and one server or the nodes of a cluster.
// It prints its port, and exits when its input ends.
import { once } from 'node:events';
import { createServer } from 'node:http';
import { createAdapter, createShardedAdapter } from '@socket.io/redis-adapter';
import { createAdapter as createStreamsAdapter } from '@socket.io/redis-streams-adapter';
import express from 'express';
import { Cluster, Redis } from 'ioredis';
import { createClient, createCluster } from 'redis';
import { Server } from 'socket.io';
import { io } from 'socket.io-client';

const [adapter, library, ...addrs] = process.argv.slice(2);
const urls = addrs.map((addr) => `redis://${addr}`);
const ignore = () => {}; // a message that is lost fails its request

async function connect() {
  if (library === 'ioredis') return (urls.length > 1 ? new Cluster(urls, { shardedSubscribers: adapter === 'sharded' }) : new Redis(urls[0])).on('error', ignore);
  const client = urls.length > 1 ? createCluster({ rootNodes: urls.map((url) => ({ url })) }) : createClient({ url: urls[0] });
  await client.on('error', ignore).connect();
  return client;
}

/** @param {import('node:http').Server} server */
async function listen(server) {
  await once(server.listen(0, '127.0.0.1'), 'listening');
  return /** @type {import('node:net').AddressInfo} */ (server.address()).port;
}

async function startServer() {
  const http = createServer();
  const create = adapter === 'sharded' ? createShardedAdapter : createAdapter;
  const server = new Server(http, { adapter: adapter === 'streams' ? createStreamsAdapter(await connect()) : create(await connect(), await connect()) });
  return { server, port: await listen(http) };
}

const rooms = Array.from({ length: 16 }, (_, n) => `room${n}`);
const [first, second] = [await startServer(), await startServer()];
second.server.on('connection', (socket) => socket.join(rooms));
const browser = io(`http://127.0.0.1:${second.port}`);

/** How many lines have been said in each room, and the last that the browser has got. */
const [said, heard] = [rooms.map(() => 0), rooms.map(() => 0)];
/** @type {Map<string, (value: unknown) => void>} */
const awaited = new Map();
const inOrder = urls.length === 1 || adapter !== 'plain'; // a cluster client sends each PUBLISH to any node
let failure = '';
browser.on('line', (/** @type {number} */ room, /** @type {number} */ line) => {
  const name = `line ${line} of room ${room}`;
  awaited.get(name)?.(null);
  if (!awaited.delete(name) || (inOrder && line !== heard[room] + 1)) failure ||= `${name} came again, or after line ${heard[room]}`;
  heard[room] = line;
});

/** @param {number} room */
function say(room) {
  first.server.to(rooms[room]).emit('line', room, ++said[room]);
  return new Promise((resolve) => awaited.set(`line ${said[room]} of room ${room}`, resolve));
}

// Nothing says when an adapter has subscribed, so each room is greeted until the browser hears it.
const silent = new Set(rooms);
browser.on('hello', (/** @type {string} */ room) => silent.delete(room));
while (silent.size > 0) {
  for (const room of silent) first.server.to(room).emit('hello', room);
  await new Promise((resolve) => setTimeout(resolve, 20));
}

const app = express().set('env', 'test');

// The first server says two lines in a room. The request is answered once the browser has them.
app.get('/say/:number', async (request, response) => {
  const room = Number(request.params.number) % rooms.length;
  await Promise.all([say(room), say(room)]);
  response.status(failure ? 500 : 200).send(failure);
});
app.get('/browsers', async (_, response) => response.json((await first.server.fetchSockets()).length));

console.log(await listen(createServer(app)));
process.stdin.on('end', () => process.exit()).resume();
