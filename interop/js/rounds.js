// What the programs of applications_test.go share. Each request is a round of work on some keys, which throws if it comes out wrong.
import { ifError } from 'node:assert';
import { options, serve } from './driver.js';

export const url = `redis://${options.addrs[0]}`;

/** @type {unknown} */
let trouble;

/** Takes an error that a library reports and carries on from. @param {unknown} error */
export function report(error) {
  trouble ??= error;
}

/** @param {(keys: string[]) => Promise<void>} round */
export const serveRounds = (round) => serve(({ keys }) => round(keys).then(() => ifError(trouble)));
