// Prints every change as a member of the consumer "audit". Usage: node consume.js redis://GATEWAY
import { Redis } from "ioredis";

const gateway = new Redis(process.argv[2], { maxRetriesPerRequest: null });
for (let cursor = "0"; ; ) {
  // Sending a batch's cursor back acknowledges the batch.
  const [next, lines] = /** @type {[string, string[]]} */ (await gateway.call("CHANGES.CONSUME", "audit", cursor));
  for (const line of lines) console.log(JSON.stringify(JSON.parse(line)));
  cursor = next;
}
