// Keyv on default options. It sends its batches in MULTI, and hides their errors.
import { deepStrictEqual } from 'node:assert';
import KeyvRedis from '@keyv/redis';
import { Keyv } from 'keyv';
import { report, serveRounds, url } from './rounds.js';

const cache = new Keyv(new KeyvRedis(url)).on('error', report);

await serveRounds(async (keys) => {
  await cache.setMany(keys.map((key) => ({ key, value: key, ttl: 60_000 })));
  deepStrictEqual(await cache.getMany(keys), keys);
  await cache.deleteMany(keys);
  deepStrictEqual(await cache.hasMany(keys), keys.map(() => false));
});
