# Going wide

`GET` and `SET` had all the attention, so a slow path could hide anywhere else. We ran the other commands beside Valkey, synced on three copies,
profiled those furthest behind, and fixed what the profiles showed.

## The survey

This came after the first round of fixes below. `benchmarks/versus --quick --duration 1s --keys 200000 --connections …` at 4bb9dcc, on 6 cores of a quiet machine, with 30% writes unless noted.
Both systems got the same connections, so these are not peaks. Each is one short run, and such runs vary by a fifth.

| Case | Connections × pipeline | Valkey, ops/s | p99, ms | Baton, ops/s | p99, ms | Ratio |
|---|---|---|---|---|---|---|
| `SCAN`, pages of 100, no writes | 96 × 1 | 117,000 | 1.6 | 110,000 | 3.8 | **0.9** |
| Values of 1 MB | 12 × 1 | 1,360 | 50 | 1,540 | 46 | **1.1** |
| Values of 64 KB | 48 × 1 | 14,900 | 10 | 17,500 | 19 | **1.2** |
| Values of 4 KB | 192 × 1 | 60,000 | 8.5 | 103,000 | 7.2 | 1.7 |
| Values of 16 bytes | 384 × 1 | 105,000 | 9.5 | 168,000 | 8.1 | 1.6 |
| 10,000 connections | 10,000 × 1 | 132,000 | 831 | 210,000 | 103 | 1.6 |
| Seat script on one hash tag, all writes | 192 × 1 | 14,000 | 148 | 42,000 | 12 | 2.9 |
| Counters | 48 × 32 | 370,000 | 6.3 | 641,000 | 4.2 | 1.7 |
| Transactions | 48 × 32 | 220,000 | 11 | 416,000 | 11 | 1.9 |
| Scripts | 48 × 32 | 234,000 | 9.7 | 440,000 | 6.9 | 1.9 |
| Hashes of 10 | 48 × 32 | 300,000 | 7.2 | 604,000 | 5.4 | 2.0 |
| Lists of 10 | 48 × 32 | 340,000 | 7.5 | 495,000 | 5.4 | 1.5 |
| `ZRANGE` on sets of 10 | 48 × 32 | 314,000 | 7.7 | 532,000 | 5.0 | 1.7 |
| One hash of a million | 48 × 32 | 204,000 | 12 | 380,000 | 6.4 | 1.9 |
| One set of a million | 48 × 32 | 279,000 | 9.0 | 473,000 | 5.0 | 1.7 |
| One sorted set of a million | 48 × 32 | 223,000 | 10 | 323,000 | 7.7 | 1.4 |
| `ZRANGE` on it | 48 × 32 | 113,000 | 22 | 208,000 | 12 | 1.8 |
| One list of a million | 48 × 32 | 218,000 | 10 | 349,000 | 7.0 | 1.6 |

**The wrong guess** was where the gaps would be. We feared the Lua interpreter and the million-member trees. Scripts are 13% of the profile even when every request
runs one; system calls and replication are most of the rest. The gaps were in the two cases where saving writes matters least: a pure read, and bulk copying.

## What the profiles showed

- **`SCAN`** spent 22% waiting for each key's memory, one cache miss after another, 12% growing its reply, and much of the rest on the thread that it started for every page.
  It now prefetches a page's keys together and sizes its reply (4bb9dcc), and the worker answers a short page itself if nothing in it is unsaved (5d750dc).
- **Values of 1 MB** spent 10% growing an input buffer from 1 KB by doubling, for every request, only to drop it. Keeping the buffer on the connection would have charged idle
  connections to the budget that refuses large requests. Large buffers are now pooled, and a message that follows a large one gets the same size in one step (4bb9dcc).
  What remains is by design: each copy moves a value into the journal, the log, the store and a history file, and writes it to disk twice, where Valkey writes it once.
- **Transactions** spent 6% copying each queued argument on its own. It is now one copy for each command.

Three alternating runs of 2 s gave these medians and ranges, in operations a second. A few other changes came between the two commits.

| Case | Valkey | Before (86edf9d) | After (11cad52) |
|---|---|---|---|
| `SCAN` | 94,700 (94,200–102,900) | 64,400 (63,800–76,100) | 144,700 (144,600–144,900) |
| Values of 1 MB | 1,540 (980–1,590) | 1,190 (1,170–1,220) | 1,420 (1,300–1,430) |
| Transactions | 174,000 (173,000–189,000) | 352,000 (341,000–360,000) | 370,000 (368,000–374,000) |

Values of 1 MB are still no faster than Valkey's, and their p99 rose from 38 ms to 67, against its 37. We have not found out why.
`SCAN` uses six cores where Valkey's three shards can use three.

## One node on more cores

Medians of three runs of 1.5 to 2 s with `--alone`, in thousands of operations a second. The aim is 1.7 times for each doubling.

| Case | Connections × pipeline | 2 cores | 4 cores | 8 cores | Busy, of 8 |
|---|---|---|---|---|---|
| 30% writes | 768 × 1 | 72 | 158 | 300 | 7.3 |
| 30% writes | 128 × 32 | 707 | 953 | 1,454 | 5.8 |
| All writes | 128 × 32 | 513 | 623 | 530 | 4.4 |

Pipelined writes do not scale, and leave cores idle. A profile on a busy machine suggests why: 17% of all the time is on the journal's one thread, mostly committing
each partition's records and releasing their undo after a sync, and another 11% is in appending under the journal's one lock.

## What did not help

When 10,000 connections arrive at a node and leave again, writes there wait 0.2 to 0.3 s, though no role changes. Linux stalls whoever needs a descriptor each time it doubles a process's
table of them, so we grew the table at start. The longest wait was 156–189 ms before and 166–227 ms after, in three runs each on a busy machine, so that was dropped.
The profile is nearly all system calls for the crowd itself. A worker takes events in order, and regular traffic queues behind them.
