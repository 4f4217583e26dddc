# One form of waiting, and links that wait by partition

A session had five ways to wait: a request left in the input to be parsed again, a job to be redone, a flag for work on another thread, a flag for a
blocking read, and a thread that blocked on a signal. Each had its own clause in the rules for when to read, run and time out. A gateway needed one more,
a wait for each partition, and there was nothing to make several of.

So the part that runs requests is now an executor, with one operation and one queue of replies. An operation is a step that is called until it says that it is done.
Work on another thread is the only other state. Sweeps and backups, which blocked a thread, are steps now. A link is a session with one more executor, a track, for each partition.

## What the split cost

Measured on a crowded 32-core machine, where totals vary by 10% from one half second to the next. So two one-node clusters took a fixed rate in turns,
and `perf` counted the samples in package `session`, per operation.

| | `GET`, 400,000 a second | `SET`, 150,000 a second |
|---|--:|--:|
| Before, and as first split | 149 and 175 ns | 220 and 261 ns |
| Before, and with commands on keys going straight to the executor | 132 and 131 ns | 230 and 215 ns |

## Tracks

Each track is a task of its own, so a saved write wakes only its partition's queue. With the session as the one waker, each wake would poll every partition's first gate, and take its lock.
A request runs straight from the link's input, and its arguments are copied only if it has to wait.

A track repeats no refusal, as a session does. After one, the client sends its whole queue again and ignores the old answers, and numbers keep the writes in order.

A request names its partition and not a slot, since an empty write and a sweep have no slot. Watches have names of the client's choosing and not their tags:
a `WATCH` that is sent again has a new tag, and would leave the first watch behind.

## What numbered writes cost

Three nodes with three copies, 256 partitions, folders in memory, and 150,000 `SET`s of 256 bytes a second over one connection to each node. Plain pipelines and numbered writes
took turns of half a second, 20 or 30 each. The figure is the median ratio of all nodes' processor time, with its quartiles.

| | Numbered ÷ plain |
|---|--:|
| As first written | 1.28 (1.11–1.38) |
| Prefetching the track, and the id's replies on each copy | 1.09 (1.01–1.20); again 1.08 (0.98–1.26) |

The first loss was mostly cache misses in the table of ids: 730 ns a write over the three copies, and then 120 to 210. The aim was 1.05, and is missed. What remains is spread thin, on a plain write of about 13 µs:
some 400 ns to parse eight more arguments twice, 400 for the tracks, and the table and the longer record.

We guessed that the rest came from sending answers uncorked. Taking the cork off the plain pipelines did not close the gap (1.17, 0.96–1.24), though the noise could hide a small gain.
A binary header would save perhaps 2%, and was not tried: it would keep ordinary client libraries from speaking the protocol.

## Telling clients of the map

A node queues nothing for a follower. The session remembers the version that it has told, and writes the difference when its socket has room.

`SMIGRATED` goes out only for failovers. On receiving it node-redis pauses its connection to the source for up to 5 s, and redis-py reconnects, which is worse than a planned move's one `MOVED`.
On default options node-redis 6.4 was still stuck 30 s after a freeze without the push, and with it wrote to every key within 0.45 s (one run each). redis-py 7.4 in RESP3 followed it too.
go-redis 9.24 acts on it only if its options ask for that, and ioredis 6.2 has no code for it.

## The cork

Replies waited up to 10 ms for any write behind them, so that a pipeline's replies would go in one packet. In an open loop a connection nearly always has one, and at 70% of saturation the median *read* took 6 ms.
They now wait only for requests that came with them. One run each, on a busy machine, with 30% writes:

| Load | Any write: µs an operation | Write p50, p99 in ms | Its own pipeline: µs | p50, p99 |
|---|--:|--:|--:|--:|
| 72 connections, pipelines of 64, closed loop | 4.8 | 6.5, 19 | 4.9 | 6.9, 19 |
| 256 connections, 200,000 a second | 15.0 | 5.0, 21 | 19.1 | 2.9, 12 |
| 6 connections, 30,000 a second | 58 | 0.65, 6.4 | 63 | 0.49, 5.7 |

So it is a trade: the second load's waits nearly halve, and cost a quarter more processor time. Load is judged at a fixed p99, so we took it.
