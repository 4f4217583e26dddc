# A backfill is a pipeline of three slow things

A consumer that rebuilds from zero should read 200 MB/s from a node. The first build read 75. We reached about 220 on an idle cluster,
and **not** 200 at peak load, where it is 145 to 195.

All figures are from `benchmarks/longlived`: four nodes and 1,024 partitions on four cores, with the load and the consumer on two more. MB are keys and
values, without framing. The virtual machine and its disk were shared with other heavy work, so trust only large differences.

## Where the time went

A segment holds a small piece of every partition, and a stream reads one piece and yields to the next stream. The guest's page cache was dropped before each pass.

| Two runs each, no load, MB/s | Consumer asks after `Poll` | Consumer asks as a reply starts (04330b3) |
|---|--:|--:|
| One read at a time (f919e9a) | 76, 74 | 75, 99 |
| `fadvise` 8 MiB ahead (b034278) | 170, 167 | 193, 212; later 197, 218 |
| The same on another thread, and repeated times encoded once (6eb5a56) | | 280, 218; later 228 |

- **The disk came first.** Overlapping the consumer's work was worth nearly nothing until the node stopped waiting for each read.
- **Prefetching goes to the page cache, not to buffers.** Reading ahead into memory would give each stalled consumer 8 MiB to pin. We rejected that
  on paper. On macOS the hint does nothing.
- **A hint is not free.** `fadvise` allocates the pages and submits the reads before it returns: a third of the time of building a batch.
- **A wrong guess:** our first figures, 48 and then 82 MB/s, made prefetching look weak. The benchmark was not counting the members of hashes.

## What is still missed

With the data on tmpfs, to keep other users of the disk out of it, 200 MB/s is still about the limit, so what remains is CPU. At 163,000 operations a second a backfill
read 146 to 164 MB/s, and write p99 rose by 51 to 93%. At 125,000 it read 147 to 193, and p99 rose by 10 to 180%. With one core a node, a backfill takes a large part of a node, and the consumer
competes with the load that times the writes, so we cannot say how much of the rise is the server's. We did not measure nodes with more cores. Lowering the backfill
threads' priority is the obvious step, but they take partition locks, so a starved one would hold up writes.

## Waiting, not working

We were wrong to conclude that what remains is CPU. With eight cores for the nodes and four for the load and the consumer, all shared, a backfill ran at 103 MB/s while a profile showed
a quarter of a core building batches and a quarter decoding them. Each batch passes through several threads in turn, and on a busy machine each waits for a core.
So the Go package asks for 2 MiB in place of 1. Alternating the two on one cluster, on tmpfs at 30,000 operations a second, gave 100, 115 and 175 MB/s against 151, 150 and 193.

It is still short of 200. At 100,000 operations a second on tmpfs it read 170 to 180 MB/s, and write p99 rose by 37 to 50%, from about 8 ms. On disk at 30,000 it read 146 to 188,
and p99 rose by 22 to 81%. Building the next batch while the last is sent would hide more of the waiting, but would double what a stalled consumer pins, and we have not tried it.

## Stalled readers

A hundred sockets that ask for 4 MiB batches and stop reading grew a node by 189 MB, against a budget of 64 MiB. Batches were charged once built, so
all hundred were sized while the budget was still empty. Charging first and halving the budget gave 136 MB: the collector doubles whatever is live. At 16 MiB it is 115 MB.
The price is that healthy consumers get small batches until the stalled ones are closed, a minute later.

## Mass expiry is a backfill in reverse

A million keys with one deadline held writes for 350 ms, though the expirer yielded its worker every four records.

| | Gone after | Write p99 before | Meanwhile (longest) |
|---|--:|--:|--:|
| Yield only | 1.7 s | 8 ms | 276 (350) ms |
| At most 256 KiB unsaved | 2.7 s; on tmpfs 2.5 s | 6; 2 ms | 34 (53); 59 (79) ms |
| And rest 5 times as long as it works, on tmpfs | 3.2 s | 4 ms | 51 (89) ms |
| And rest 20 times as long, on tmpfs | 5.4 s | 3 ms | 9 (22) ms |

The first three rows time writes over 4 s and the last over 8 s. Resting five times as long did nothing, and a profile said why: the expirer is a tenth of the cost, and journaling, sending,
applying and checkpointing its records are the rest. It stops resting after ten seconds behind, or a steady flood of short-lived keys could outrun it.

## Fresh huge pages

A growing store paid for each new huge page under a partition's lock. Another thread now touches 4 MiB ahead. Write p99 while growing, in four pairs of runs on tmpfs, went
from 2.5, 8.1, 5.9 and 9.6 ms to 7.5, 1.8, 2.5 and 5.9. The longest write did not improve, and a key costs 4 to 6 more bytes at a million keys.

On a quiet machine at 250,000 operations a second it read 272 to 304 MB/s, so the speed had been the shared cores. Write p99 still rose by 9, 76 and 50%: a backfill is not paced, and that is the next thing to try.
