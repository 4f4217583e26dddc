# Touching less memory on a node

A node's profile under the on-sale [is flat](link-path.md), and a prefetched line costs nearly what its miss would. So this round looked for lines that need not be touched at all, in ticks, copies, streams and the store.
**Together the changes save about 3.5% of a node's time, and the aim of 1.5 times 1b2439f8 is still missed.**

## Method

Processor time swung by 30% between runs on the busy machine. So old and new ran as two nodes of one cluster, and then swapped places; a **ratio** is the geometric mean of their processor time in those two runs.
Three nodes of one worker shared two cores, with 200,000 keys, a gateway and two consumers. Such a ratio still varies by 4%, so small changes are judged by their **share** of a `perf` profile, from one run each.

## What each change gained

| Change | By itself |
|---|---|
| While writes flow freely, all copies are ticked at every third heartbeat | Ratio 0.95, in one pair. Ticks, without the applying that they do, went from a share of 4.7% to 2.8%. |
| A visit prefetches 10 lines of a copy and not 17. One field says whether mail, consumers or loans care that a record is saved. | Pipelined `GET` and `SET`: 0.93, in one pair. **The on-sale: 1.02 to 1.08, in four,** until the next row. |
| No check for nil before a prefetch; an active's fields in order of use; no look at the trim point for records in memory | Ratio 1.00, in two pairs. The share of copies, logs, streams and prefetching went from 21.5% to 20.7%. |
| A woken stream points to its feed, and a record that follows a whole one is decoded once | With the rows above, streams went from 5.1% to 3.8%. Not timed alone. |
| A link keeps its spare answers for 100 ms. It had dropped them whenever it was idle for a moment. | Queueing an answer went from 1.7% to 0.9% |
| A member of a large collection is searched for once when it is set or removed, and not twice | Not timed alone |
| All of these, with 1,000 connections and no pipelines | 0.95, 0.96, 0.99 and 1.02 |
| The same, with 128 pipelines of 16 | 0.91, 0.96 and 1.01 |

Ticks return to every heartbeat for a second after a new map, and whenever a peer is doubted, full, or a heartbeat's time late with an answer.
The price is that a key which lives for under a tenth of a second may be removed 110 ms late, where it was 38. No command sees it meanwhile. An active also hears of its replicas' room that much later.

**The wrong guess** was that taking an address is free. For `&c.log`, Go loads from `c` to check it for nil, and so waited for the very line that had just been asked for. That was 1% of the profile. `prefetch.Field` only adds.

## What did not help

- **Prefetching the long items of a range.** `LRANGE`'s walk took 10.4% of the profile, against 9.0%.
- **Getting back the huge pages that [a quiet node loses](pauses.md#nobody-else-waits-for-a-huge-page).** After one quiet spell, 40 of a busy node's 132 MiB of heap had them. We hoped that a warm scratch page would make `MADV_COLLAPSE` as harmless as it makes a fault.
  But another thread's `mmap` then waited 4 to 5 ms at the 90th percentile, and up to 9, against 0.02 and 0.1 beside a fault. That is two runs of 150 pages on crowded cores. A gain of 5% at most is not worth it at the start of a sale.
- **Waking streams once for each frame** was not built. Their reminders take 1.2%, and most of that is moving the saved point, which the next lock would do anyway.

Checkpoints took 1.3% of these short runs, and were left alone.

## Where the on-sale stands

`versus --quick --keys 100000 --gateway 4 --direct=false --valkey none --duration 4s --cases onsale-followed --pipelines 16 --connections all=128`, on a quiet machine with a real disk. Old and new took turns, and the new has all of that day's work.
All six runs had a p99 of 11 to 14 ms.

| | Thousands of operations a second | Processor µs for each, with the gateway's |
|---|---|---|
| 1b2439f8 | 345, 300, 343 | 19.5, 21.8, 19.6 |
| ede9627e | 384, 312, 344 | 17.8, 20.3, 19.6 |

That is 1.00 to 1.10 times as much for each core.

## Other commands

A survey beside Valkey, synced on three copies, took one run of 1 s for each case on busy cores, so it gives only leads. Counters, hashes, sets, sorted sets and lists took 0.7 to 1.1 times Valkey's processor time, scripts 0.8 and transactions 0.5.
Values of 64 KB took 1.3 times, or 1.9 over TLS. The worst was `SCAN`, at 1.7 times. Each page now also waits for a roll call.

| Change to `SCAN` | Share of the profile |
|---|---|
| Its buffers are reused | The collector went from 15% to under 2% |
| A segment's keys are picked without branching | The scan itself went from 21% to 18% |

It still took 1.6 times Valkey's time, and 4 times through a gateway.

Redis streams were then timed on the quiet machine, twice for 2 s, with 32 pipelines of 32 and 100,000 entries in all. These are not peaks. The gateway had four workers on cores of its own.

| A group's queue | Valkey, thousands a second | Baton over that | Through a gateway |
|---|---|---|---|
| Streams of ten entries | 227, 253 | 1.50, 1.36 | 0.89, 0.78 |
| One stream | 167, 167 | 1.77, 1.81 | 1.08, 1.21 |

[The target of twice](timelines.md#speed) is missed. The commands and their replay are a quarter of the nodes' profile, so a better tree alone cannot reach it.
