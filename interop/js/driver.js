// The side of drivers/process.go that the JavaScript clients share.
import { createInterface } from 'node:readline';

/** @typedef {{id: number, kind: string, keys: [string, string], member: string}} Write */

export const script = process.argv[2];
export const recommended = process.argv[3] === 'true';
export const nodes = process.argv.slice(4).map((addr) => ({ host: addr.split(':')[0], port: Number(addr.split(':')[1]) }));

/** @param {(request: Write) => Promise<unknown>} write */
export async function serve(write) {
  for await (const line of createInterface(process.stdin)) {
    const request = JSON.parse(line);
    write(request)
      .then(() => '', String)
      .then((error) => console.log(JSON.stringify({ id: request.id, error })));
  }
  process.exit();
}
