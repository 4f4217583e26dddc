// count.js ADDR KEY sends a steady stream of INCRs through ioredis's cluster client, of version 5 if the key ends with 5.
import assert from 'node:assert';
import { createRequire } from 'node:module';
import { setTimeout as sleep } from 'node:timers/promises';

const require = createRequire(import.meta.url);
const [addr, key] = process.argv.slice(2);
const [host, port] = addr.split(':');
/** @type {typeof import('ioredis')} */
const { Cluster } = require(key.endsWith('5') ? require.resolve('ioredis', { paths: [require.resolve('bull')] }) : 'ioredis');

// No server keeps the order across a new map, or a gap of 20 ms (docs/clients.md). So at either, the stream
// waits for its replies before it goes on.
const gapMs = 20;

async function main() {
  const cluster = new Cluster([{ host, port: Number(port) }]);
  await cluster.del(key);
  let [count, excused, refreshed] = [0, 0, false];
  cluster.on('refresh', () => (refreshed = true));
  for (const end = performance.now() + 10000; performance.now() < end; refreshed = false) {
    const stream = [];
    let [sentAt, sentLate] = [performance.now(), false];
    while (!refreshed && !sentLate && performance.now() < Math.min(sentAt + gapMs, end)) {
      const began = performance.now();
      stream.push(cluster.incr(key), cluster.incr(key));
      [sentAt, sentLate] = [began, performance.now() >= sentAt + gapMs];
      await sleep(1);
    }
    const counts = await Promise.all(stream);
    if (sentLate) {
      // The gap came after the check, so the last pair may have passed the others.
      assert(counts.slice(1, -2).every((next, i) => counts[i] < next), `out of order: ${counts}`);
      counts.sort((a, b) => a - b);
      excused += 2;
    }
    for (const next of counts) assert.equal(next, ++count);
  }
  assert(excused < count / 2, `${excused} of ${count} commands were sent too late to be checked`);
  cluster.disconnect();
}

main();
