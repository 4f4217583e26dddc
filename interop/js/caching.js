// node-redis with its client-side cache, as docs/recipes.md has it.
import { createClient } from 'redis';
import { nodes, serve } from './driver.js';

const client = await createClient({ socket: nodes[0], RESP: 3, clientSideCache: {} }).on('error', console.error).connect();
await serve(({ keys }) => client.get(keys[0]));
