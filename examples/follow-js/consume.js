// Prints every change as a member of the consumer "audit". Usage: node consume.js redis://GATEWAY
import { Redis } from "ioredis";

// console.log may only queue a line in memory, and the batch would be acknowledged before it is out.
const print = (/** @type {string} */ line) =>
  new Promise((done, fail) => process.stdout.write(line + "\n", (error) => (error ? fail(error) : done(null))));

const gateway = new Redis(process.argv[2], { maxRetriesPerRequest: null });
for (let cursor = "0"; ; ) {
  // Sending a batch's cursor back acknowledges the batch.
  const [next, lines] = /** @type {[string, string[]]} */ (await gateway.call("CHANGES.CONSUME", "audit", cursor));
  for (const line of lines) await print(JSON.stringify(JSON.parse(line)));
  cursor = next;
}
