// redlock on default options. It locks several resources in one script.
import { rejects } from 'node:assert';
import { Redis } from 'ioredis';
import Redlock from 'redlock';
import { report, serveRounds, url } from './rounds.js';

// redlock's types were written for an older ioredis.
const client = /** @type {Redlock.CompatibleRedisClient} */ (/** @type {unknown} */ (new Redis(url).on('error', report)));
const locks = new Redlock([client]).on('clientError', report);
const rival = new Redlock([client], { retryCount: 0 }).on('clientError', report);

await serveRounds(async (keys) => {
  const lock = await locks.lock(keys, 60_000);
  await rejects(async () => rival.lock(keys.slice(-1), 60_000), Redlock.LockError);
  await (await lock.extend(60_000)).unlock(); // which fails unless it frees every key
});
