// The side of drivers/process.go that the JavaScript clients share.
import { createInterface } from 'node:readline';

/** @typedef {{id: number, kind: string, name: string, keys: string[], args: string[]}} Request */

/** @type {{addrs: string[], cluster: boolean, recommended: boolean, protocol?: 2 | 3, user?: string, password?: string}} */
export const options = JSON.parse(process.argv[2]);
export const script = process.argv[3];
export const nodes = options.addrs.map((addr) => ({ host: addr.split(':')[0], port: Number(addr.split(':')[1]) }));

/** @param {(request: Request) => Promise<unknown>} send */
export async function serve(send) {
  for await (const line of createInterface(process.stdin)) {
    const request = JSON.parse(line);
    send(request)
      .then((reply) => ({ reply }), (error) => ({ error: String(error) }))
      .then((answer) => console.log(JSON.stringify({ id: request.id, ...answer })));
  }
  process.exit();
}
