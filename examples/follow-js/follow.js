// Mirrors a Baton cluster in memory, using a stock Redis client and the commands in docs/streams.md.
// It prints each change after its history id and partition, or with --dump or on SIGUSR2 catches up and prints every key. It reads strings as UTF-8.
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { Redis } from "ioredis";

/** @typedef {[seq: number, op: string, key: string, type: string, value: any, deadline: number]} Change */
/** @typedef {[partition: number, kind: string, branch: string, seq: number, detail: any]} Event */
/** @typedef {{keys: Map<string, {type: string, value: any, deadline: number}>, from?: (string | number)[]}} Mirror */

const { values: flags } = parseArgs({ options: { addr: { type: "string", default: "127.0.0.1:7000" }, dump: { type: "boolean" } } });
/** @type {Mirror[]} */ const mirrors = [];
/** @type {Redis[]} */ const connections = [];
const seeds = new Set(flags.addr.split(","));

/** @param {string} addr @returns {Promise<(command: string, ...args: (string | number)[]) => Promise<any>>} */
async function connect(addr) {
  const options = { password: process.env.BATON_PASSWORD, lazyConnect: true, enableReadyCheck: false, connectTimeout: 2000, commandTimeout: 2000 };
  const redis = new Redis(addr, { ...options, protocol: 2, retryStrategy: () => null });
  connections.push(redis);
  await new Promise((resolve, reject) => redis.on("error", reject).connect().then(resolve, reject));
  // A reply that arrives after we hung up could repeat what a newer connection has delivered.
  return (command, ...args) => redis.call(command, ...args).then((reply) => (connections.includes(redis) ? reply : Promise.reject("hung up")));
}

/** Groups a flat array in twos. @param {any[]} flat @returns {[string, any][]} */
const pairs = (flat) => flat.flatMap((name, i) => (i % 2 ? [] : [/** @type {[string, any]} */ ([name, flat[i + 1]])]));

/** @param {Mirror["keys"]} keys @param {Change} change */
function apply(keys, [, op, key, type, value, deadline]) {
  const old = keys.get(key);
  if (op === "put") keys.set(key, { type, deadline, value: type === "string" || type === "list" ? value : new Map(pairs(value)) });
  else if (op === "clear") keys.clear();
  else if (op === "delete" || op === "expire") keys.delete(key);
  else if (!old) throw new RangeError(`${op} of a key that was never put`);
  else if (op === "touch") old.deadline = deadline;
  else if (type === "list") old.value = old.value.slice(0, value[0]).concat(value.slice(2), old.value.slice(value[0] + value[1]));
  else for (const [member, v] of pairs(value)) v === null ? old.value.delete(member) : old.value.set(member, v);
}

/** Follows a node's partitions until one ends or, with --dump, all have caught up. @param {string} addr @param {number[]} partitions */
async function followNode(addr, partitions) {
  const call = await connect(addr);
  const replies = await Promise.all(partitions.map((p) => call("CHANGES.OPEN", p, ...(mirrors[p].from ?? ["SNAPSHOT"]), "RESYNC")));
  const opened = new Map(partitions.map((p, i) => [p, Object.fromEntries(pairs(replies[i]))]));
  const behind = new Set(partitions.filter((p) => opened.get(p)?.seq !== opened.get(p)?.saved || mirrors[p].from?.[3] !== opened.get(p)?.seq));
  while (!flags.dump || behind.size > 0) {
    for (const [p, kind, branch, seq, detail] of /** @type {Event[]} */ (await call("CHANGES.READ", "BLOCK", 500))) {
      if (kind === "end") throw new Error(`partition ${p} ended: ${detail}`);
      if (kind === "rollback" || kind === "snapshot-begin") mirrors[p] = { keys: new Map() }; // and no position
      for (const change of kind === "changes" || kind === "snapshot" ? (detail ?? []) : []) {
        apply(mirrors[p].keys, change);
        if (!flags.dump) console.log(JSON.stringify([opened.get(p)?.history, p, ...change]));
      }
      if (kind !== "changes" && kind !== "snapshot-end") continue;
      mirrors[p].from = ["FROM", opened.get(p)?.history, branch, seq];
      if (seq >= opened.get(p)?.saved) behind.delete(p);
    }
  }
}

/** Reads the map from whichever node answers first, then follows every node. */
async function followAll() {
  const call = await Promise.any([...seeds].map((addr) => connect(addr).then((c) => c("CHANGES.INFO").then(() => c))));
  const { partitions } = Object.fromEntries(pairs(await call("CHANGES.INFO")));
  /** @type {Map<string, number[]>} */ const nodes = new Map();
  for (const [first, last, [host, port]] of await call("CLUSTER", "SLOTS")) {
    const addr = host.includes(":") ? `[${host}]:${port}` : `${host}:${port}`;
    for (let p = (first * partitions) / 16384; p < ((last + 1) * partitions) / 16384; p++) {
      mirrors[p] ??= { keys: new Map() };
      nodes.set(addr, [...(nodes.get(addr) ?? []), p]);
    }
    seeds.add(addr);
  }
  await Promise.all([...nodes].map(([addr, owned]) => followNode(addr, owned)));
}

const hangUp = () => connections.splice(0).forEach((redis) => redis.disconnect());
process.once("SIGUSR2", () => ((flags.dump = true), hangUp()));

// After any trouble, hang up on every node and start again from the positions.
for (let done = false; !done; await sleep(100)) {
  try {
    await followAll();
    done = true;
  } catch (error) {
    if (mirrors.length === 0 || error instanceof RangeError || /WRONGHISTORY/.test(`${error}`)) throw error;
    console.error(`${error}`);
  } finally {
    hangUp();
  }
}
for (const [key, { type, value, deadline }] of mirrors.flatMap((mirror) => [...mirror.keys])) {
  console.log(JSON.stringify({ key, type, value: value instanceof Map ? Object.fromEntries(value) : value, deadline }));
}
