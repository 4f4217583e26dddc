// A web shop with logins in connect-redis and quotas in rate-limiter-flexible, all with default
// options. Its arguments are one server, or the nodes of a cluster. It prints its port, and exits when its input ends.
import { RedisStore } from 'connect-redis';
import express from 'express';
import session from 'express-session';
import { Cluster, Redis } from 'ioredis';
import { RateLimiterRedis, RateLimiterRes } from 'rate-limiter-flexible';
import { createClient, createCluster } from 'redis';

const urls = process.argv.slice(2).map((addr) => `redis://${addr}`);
const ignore = () => {}; // the commands fail too
const direct = urls.length > 1;
const nodeRedis = direct ? createCluster({ rootNodes: urls.map((url) => ({ url })) }) : createClient({ url: urls[0] });
await nodeRedis.on('error', ignore).connect();
const ioredis = direct ? new Cluster(urls) : new Redis(urls[0]);
const quota = new RateLimiterRedis({ storeClient: ioredis.on('error', ignore), points: 50, duration: 3600 });

/** @param {express.Request} request */
const visit = (request) => /** @type {session.Session & {user?: string, visits?: number}} */ (request.session);

const app = express().set('env', 'test');

app.get('/quota/:user', async (request, response) => {
  try {
    response.json((await quota.consume(request.params.user)).consumedPoints);
  } catch (refusal) {
    if (!(refusal instanceof RateLimiterRes)) throw refusal;
    response.status(429).json(refusal.consumedPoints);
  }
});

app.use(session({ store: new RedisStore({ client: nodeRedis }), secret: crypto.randomUUID(), resave: false, saveUninitialized: false }));

app.get('/login/:user', (request, response) => {
  visit(request).user = request.params.user;
  response.send(request.sessionID);
});
app.get('/visit', (request, response) => {
  visit(request).visits = (visit(request).visits ?? 0) + 1;
  response.json(visit(request).visits);
});
app.get('/me', (request, response) => response.send(visit(request).user ?? 'nobody'));
app.get('/logout', (request, response, next) => request.session.destroy((error) => (error ? next(error) : response.send('bye'))));

const server = app.listen(0, '127.0.0.1', () => console.log(/** @type {import('node:net').AddressInfo} */ (server.address()).port));
process.stdin.on('end', () => process.exit()).resume();
