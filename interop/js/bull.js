// Bull on default options. It waits with BRPOPLPUSH, and its scripts make up key names and publish events.
import { deepStrictEqual } from 'node:assert';
import Bull from 'bull';
import { report, serveRounds, url } from './rounds.js';

/** @type {Set<string>} */
const done = new Set();
/** @type {Bull.Queue<{key: string}>} */
const queue = new Bull('jobs', url).on('error', report).on('stalled', report);
queue.setMaxListeners(0); // each job's finished() adds some

void queue.process(4, async ({ data: { key } }) => {
  if (done.has(key)) report(`${key} ran twice`);
  done.add(key);
  return key;
});

await serveRounds(async (keys) => {
  const jobs = await Promise.all(keys.map((key, i) => queue.add({ key }, { delay: i === 0 ? 5 : 0 })));
  deepStrictEqual(await Promise.all(jobs.map((job) => job.finished())), keys);
});
