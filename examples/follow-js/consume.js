// Prints every change as a member of the consumer "audit". Usage: node consume.js redis://GATEWAY
import { setTimeout as sleep } from "node:timers/promises";
import { Redis } from "ioredis";

// console.log may only queue a line in memory, and the batch would be acknowledged before it is out.
const print = (/** @type {string} */ line) =>
  new Promise((done, fail) => process.stdout.write(line + "\n", (error) => (error ? fail(error) : done(null))));

// Without the timeout it waits for good for a machine that was reset.
const gateway = new Redis(process.argv[2], { maxRetriesPerRequest: null, socketTimeout: 15_000 });

/** A call is safe to repeat. After a broken connection ioredis does that itself.
 * @param {string} cursor */
async function consume(cursor) {
  for (; ; await sleep(1000)) {
    try {
      return /** @type {[string, string[]]} */ (await gateway.call("CHANGES.CONSUME", "audit", cursor));
    } catch (error) {
      if (!String(error).includes("UNAVAILABLE")) throw error;
      console.error("trying again:", String(error));
    }
  }
}

for (let cursor = "0"; ; ) {
  // Sending a batch's cursor back acknowledges the batch.
  const [next, lines] = await consume(cursor);
  for (const line of lines) await print(JSON.stringify(JSON.parse(line)));
  cursor = next;
}
