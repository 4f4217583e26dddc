# A short way through the gateway

## The problem

`scripts/cost` counted 7,950 instructions for an on-sale operation in pipelines, and 12,040 for single commands. The profile was flat: no function had 6%. A `GET` was asked about transactions, subscriptions, trails, grants, drains, bundles and uploads, in some thirty functions, and with single commands the same was asked again when its client was finished. The aim was half.

## The design

A client has one word, `plain`. With it, a command on the keys of one slot is parsed one ahead, checked and sent by `client/plain.go` and `queue/plain.go`. Its answer, and the end of its client's round, skip the same questions.

**The short way has no rules of its own.** It calls the general way's functions for order, turns, windows and numbers, in the same order, and gives up wherever that would wait or refuse. So a simulated run must be the same to the byte on either way. A test compares the hashes of such runs, and one seed in five takes only the general way.

That test found two faults in the first version. No checker had objected to either.

- A write that had to wait for a read set its client's `blocker`. If an earlier command had just started, the loop then found no room, and stopped before `dispatch` had noted the hold. So the wait did not count against the timeout.
- It asked for a link's credit before it knew whether the command had to wait for order. The credit is worked out once a round, so it was then worked out at another moment. That was harmless, and was changed only so that runs compare.

| How to keep the word | |
|---|---|
| A bit for each reason, which its owner sets and clears | Some twenty owners, each with two places to get wrong. Not built. |
| Test every reason for each group of commands, as the prototype did | About 70 instructions over six cache lines, which a single command would pay three times. |
| **Clear it on entering the general way, and work it out on leaving** | Only the nine places that change a client from outside need know of it. Test builds work it out afresh at each use. |

The prototype also asked whether any grant was pending, which can stay so on a healthy cluster, and so silently shut its short way. This one asks only whether some node grants less than the gateway. `short_way_calls_total` counts its share, and tests check that a client comes back to it after a failover, an outage, a transaction or a pop. TLS is below it. Users with limits and supervised gateways are on it. A connection that has popped under a supervisor has a trail, and so is not. Nor is one that has subscribed, until its `RESET`.

## What each step gave

These are instructions for each operation, by `scripts/cost`.

| Step | Pipelines | Single commands |
|---|--:|--:|
| Before | 7,947 | 12,044 |
| The short way, and a link's numbers eight digits at a time. By the profile, the numbers are about 520 of that. | 5,932 | 10,290 |
| A quicker test of a link's credit, which is no part of this design | 5,773 | 10,269 |
| Early reads and a quicker parser for the general way, which are not either | 5,361 | 7,054 |
| The fields of a client, a queue and a request in the order of their use, and a command copied with its own count | 5,105 | 6,547 |

The short way and early reads need each other. While each single read waited for a poll, it was parsed three times, and its client was finished the general way. The last step leaves 7 cache lines of a queue to fetch in place of 16, 4 of a request in place of 7, and 17 of a client in place of 25.

**The rates gained far less than the counts.** These are thousands a second from `benchmarks onsale`, in turn on a quiet machine, as the median and the range:

| | Pipelines | Single commands |
|---|--:|--:|
| aa07d625, four runs | 366 (306–395) | 110 (107–116) |
| 497f8a57, with the short way but no early reads | 365 (349–388) | 111 (107–124) |
| b4416519, built so that no client is plain, five runs | 377 (361–432) | 127 (120–129) |
| The same code as it is | 415 (381–445) | 128 (112–140) |

By itself it gained nothing that shows. With early reads, pipelines were 3 to 10% quicker in each of five pairs, though the ranges overlap. Single commands were level. We had expected more, but the gateway's own code is a small part of the cluster's time.

## What remains

**Half was not reached:** pipelines take 0.64 of what they did, and single commands 0.54. The instructions that are left are about these:

| | Pipelines | Single commands |
|---|--:|--:|
| Parsing, the name, the slot and the rights | 1,000 | 850 |
| Order, admission and making the request | 1,150 | 1,150 |
| Searching a waiting client's input for subscriptions | 180 | 0 |
| The queue, and the link's header | 740 | 830 |
| Taking the answer | 1,150 | 1,320 |
| Prefetching | 520 | 580 |
| Sockets' buffers and the loop | 340 | 1,870 |

A sixth of a pipeline's commands are still parsed again, after a wait. With no bookkeeping at all, we estimate that parsing, hashing, two headers and four copies would take 1,400. The rest is windows, deadlines, counts and two lists, each of which serves a promise.

**With single commands the kernel is the limit.** It had 65% of a gateway's samples. `strace -c` showed 8,655 reads, of which 10 found nothing, 8,695 writes and 243 waits: one read and one write for each command, links included. There is no call to remove, and [io_uring](gateway-speed.md) was modelled at 5%. Of the gateway's own third, the largest items were prefetching, at 4.0% of all samples, and the first touch of a queue, at 2.3%. Those are waits for memory, which is why the fields were then reordered.

| Not kept, or not built | Why |
|---|---|
| Parsing 16 commands ahead, as the prototype did | A turn often ends in the middle of a group, which is then parsed again. One ahead bounds that waste. The two were not timed against each other. |
| Scripts and `MULTI` on the short way | They are 4% of the operations. All of `dispatch` and its checks now take 170 instructions of an operation, so there is about 3% to gain, for a second copy of their rules. |
| A request's rare fields behind a pointer | They are behind its first 216 bytes instead, which are all that a plain one touches or clears. That needed no change to their users. |
| Writing all six numbers of a header through one array | It counted the same. |
| Skipping the prefetch of a client that the last answer had too | Comparing two interfaces cost more than it saved. |
| Parsing the next client's single command ahead | It could hide at most that 2.3%. |

## Two stalls beside it

`COMMAND` built its 64 KiB anew for each client, and a crowd of cluster clients stalled a worker for seconds. It is now built once.

Connections went to workers in strict turns, so an application that opens two could put all its busy ones on one worker. The order is now rotated after every four rounds. With one connection in 2 to 12 busy, and 32 of those for each of 2 to 8 workers, the fullest worker gets:

| Rotation | At worst |
|---|--:|
| None | 256 |
| By a hash, each round | 52 |
| By the golden ratio, each round | 54 |
| **By the golden ratio, each fourth round** | 40 |

One in 13 gives 56, as a Fibonacci number must. Placing by load would not help: connections are opened before they are busy. Nodes still place theirs in strict turns.
