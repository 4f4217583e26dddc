// BullMQ on default options. Its scripts add each job's events to a Redis stream, which QueueEvents reads with XREAD BLOCK.
import { deepStrictEqual } from 'node:assert';
import { Queue, QueueEvents, Worker } from 'bullmq';
import { report, serveRounds, url } from './rounds.js';

const options = { connection: { url } };
/** @type {Set<string>} */
const done = new Set();
/** @type {Queue<{key: string}, string>} */
const queue = new Queue('jobs', options).on('error', report);

// From the first event, or a job that ends before the first read has arrived would go unheard.
const events = new QueueEvents('jobs', { ...options, lastEventId: '0' }).on('error', report).on('stalled', report).on('failed', report);
/** @type {Map<string, (result: string) => void>} */
const awaited = new Map();
events.on('completed', ({ jobId, returnvalue }) => {
  awaited.get(jobId)?.(returnvalue);
  if (!awaited.delete(jobId)) report(`the end of ${jobId} was heard twice`);
});

/** @param {import('bullmq').Job<{key: string}>} job */
async function work({ data: { key } }) {
  if (done.has(key)) report(`${key} ran twice`);
  done.add(key);
  return key;
}
new Worker('jobs', work, { ...options, concurrency: 4 }).on('error', report);

/** A result comes only by way of the stream. @param {string} key @param {number} i */
async function run(key, i) {
  const result = new Promise((resolve) => awaited.set(key, resolve));
  await queue.add('work', { key }, { jobId: key, delay: i === 0 ? 5 : 0 });
  return result;
}

await serveRounds(async (keys) => deepStrictEqual(await Promise.all(keys.map(run)), keys));
