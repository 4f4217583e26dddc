# A backfill is a pipeline of three slow things

A consumer that rebuilds from zero should read 200 MB/s from a node. The first build read 75. At peak load it now reads about 230,
but write p99 rises by more than the half that is allowed in a quarter to a half of the rounds. [The last section](#on-faster-cores-it-misses) says why.

The first ones are from `benchmarks/longlived`: four nodes and 1,024 partitions on four cores, with the load and the consumer on two more. MB are keys and
values, without framing. The virtual machine and its disk were shared with other heavy work, so trust only large differences.

The giving way and the throttle that this entry arrives at are now part of [the scheduler](scheduler.md).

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

## Short of 200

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
from 2.5, 8.1, 5.9 and 9.6 ms to 7.5, 1.8, 2.5 and 5.9. The longest write did not improve, and a key costs 4 to 6 more bytes at a million keys. [That was half of the cause](pauses.md).

## Giving way

On a quiet machine at 250,000 operations a second it read 272 to 304 MB/s, so the speed had been the shared cores. Write p99 rose by 9, 76 and 50%. That benchmark
ran the indexer inside the process that timed the writes, and 250,000 was not the peak. It now has a process of its own, and the peak is searched to a tenth.

**It was not the collector, and hardly the disk.** A trace showed no more collections than without a backfill, and on tmpfs p99 rose as much. At 200 MB/s a backfill
took 0.75 of a core: 0.24 to encode, 0.16 to read, 0.19 to prefetch, and 0.15 *on a worker*, mostly to send. The journal's thread spent 2.4 times as long in waits of over 0.5 ms for a core.

We first took out what was plain waste (0b29312). Each piece had opened its segment twice, the worker had locked every stream's partition to learn again that it was behind, and each
record had been parsed twice. Then we tried ways to step aside, switched at run time within one cluster: six clusters at their searched peaks, of 187,500 to 450,000
operations a second, on a quiet machine with 8 cores for four nodes. Each figure is the median of twelve runs of 2 s. A run's p99 is divided by its cluster's median with no backfill.

| Design | MB/s | Write p99, times | Range |
|---|--:|--:|--:|
| As it was | 248 | 1.46 | 0.9–7.3 |
| The worker sends 256 KiB a round | 234 | 1.32 | 0.9–3.1 |
| And `sched_yield` between pieces, for at most as long as it has worked | 205 | 1.52 | 0.8–3.5 |
| That, and a rest of 30% after each batch (0243cc6) | 173 | 1.16 | 0.9–2.0 |
| **Slices, and yield for up to ten times as long** | 218 | 1.18 | 0.7–1.5 |
| That, with slices of 64 KiB and one prefetch for each piece read | 176 | 1.12 | 0.8–1.8 |

Resting and yielding spare the writes alike, but a rest is paid for whether or not anyone wants the core, on an idle node too. A small allowance does nothing,
probably because one yield uses it up. Slices of 512 KiB then read 190 MB/s where 256 read 167, on the busy machine with no worse a p99, so they were kept.

**Not built.** A low priority could park a thread that holds a partition's lock, or that the collector is waiting for with the node stopped. Direct reads looked promising in a bare
test: beside random reads of 48 KiB, a sync of 0.25 ms took 0.42 with four direct readers and 0.81 with 32 pieces prefetched. But prefetching four gave 0.39, so the gain was the short queue, which a slower disk could not afford.

**The result was a miss.** These are three runs of three rounds each, in turn, on a quiet machine whose host grew busy. The write path became faster between the two commits, so the loads differ.

| | Peak | MB/s | Rise of write p99 |
|---|--:|--:|--:|
| 23a4c08 | 375,000 | 224, 227, 254 | 32, 119, 63% |
| | 237,500 | 247, 258, 251 | 65, 23, 36% |
| | 200,000, with p99 at 13–49 ms even without | 197, 213, 204 | −10, 5, 16% |
| 0f124d6 | 700,000 | 210, 211, 195 | 79, 75, 364% |
| | 325,000 | 198, 213, 192 | 0, 11, 45% |
| | 325,000 | 205, 211, 189 | 5, 12, 38% |

This table alone would not show that giving way helps; the one above does. Yielding cannot spare the worker its sending, which was our guess for the run at 700,000.

## Cheaper, and no faster

These are from the busy machine, with six cores for four nodes. Designs were switched at run time within one cluster, in runs of 2 s. P99 was too noisy to rank them, so we also took the
nodes' own mean time to answer a write. Compare only within a group.

| Load, and runs of each | Design | MB/s | Write p99, times | Mean write, times |
|---|---|--:|--:|--:|
| 650,000; 7 | The worker sends | 233 | 1.73 | 1.43 |
| | The backfill's thread sends | 275 | 1.92 | 1.49 |
| | That, from a warm page cache | 297 | 1.89 | 1.46 |
| | That, cold and without giving way | 292 | 3.09 | 1.65 |
| 375,000; 6 | The backfill's thread sends | 283 | 1.15 | 1.27 |
| | That, under `SCHED_IDLE` in place of giving way | 201 | 1.16 | 1.33 |
| | No backfill, but a busy loop on the indexer's cores | | 0.81 | 0.96 |
| 475,000; 9 | The thread sends, and encoding is cheaper | 297 | 1.37 | 1.40 |
| | **That, throttled** | 233 | 1.18 | 1.26 |
| | Throttled, and one thread both prefetches and builds | 235 | 1.33 | 1.46 |
| | Throttled, from a warm page cache | 253 | 1.23 | 1.23 |

**The guess was wrong.** Taking the sending off the worker spared the writes nothing: the backfill only ran faster. It was kept because on an overloaded cluster it read 196 MB/s where the worker read 153.
Nor did the lowest priority help. The cost follows the bytes, probably because a core here is half of a real one: the same encoding takes 19 or 33 µs from one run to the next.

So we made the bytes cheaper, and kept the gain from turning into speed (6db8c0a).

- **Encoding** takes 19 µs for 256 changes where it took 34 (`BenchmarkEncode`). Words are formatted once, and a number keeps all but the last four digits of the one before. Formatting
  eight digits at a time with multiplications gained nothing.
- **A throttle** holds a connection to 256 MiB of records a second while the node takes writes. A rest in proportion to the work would also slow a machine that barely reaches 200 MB/s, which a rate does not.
  It rises to twice the journal's rate, so that a consumer always catches up. The wait is a timer on the worker, and holds no thread and no buffer.
- **Not kept:** sending 64 KiB at a time, spreading the prefetches over the rest, and `SCHED_BATCH` with a long slice. In twelve runs each, none beat the plain throttle.
- **Not built:** direct reads might save a quarter of the backfill's processor time, but a warm cache, which saves that and the disk too, hardly helped. Overlapping building and sending could only add speed.

**The benchmark had been too easy at times.** The machine's speed drifts, and a peak that was found once often left write p99 at 6 or 7 ms. There even the old code passed nine rounds of nine. Each round now finds the peak again.

| Nine rounds each | Median peak | MB/s | Rise of write p99: median, worst | Rounds that met both |
|---|--:|--:|--:|--:|
| Before, 67ef53c | 540,000 | 272 | 45, 160% | 6 |
| 56b1aa7 | 678,000 | 237 | 28, 268% | 7 |
| | 678,000 | 237 | 28, 136% | 6 |
| | 532,000 | 234 | 26, 277% | 6 |

The old code ran between the last two. The throttle then let a backfill make up 100 ms, so it raced at its start and after each stall. We cut that to 10 ms, which gave
rises of 44, 26 and 26% at median peaks of 459,000, 236,000 and 248,000, with 21 rounds of 27 within both limits. The worst round was 103%, but the host was busier and the peaks lower, so the cut is not proved to be why.
**Single rounds still miss.** At peak the queues are about to tip over, and they tip more often beside a backfill than without.
Three more runs on that busy host gave 30, 40 and 28%, with 23 rounds of 27 within both and a worst of 234%.

## On faster cores it misses

On a quiet machine with newer cores the same code peaked at 1.5M operations a second, and [met both limits in half of the rounds](figures-at-679f921.md#long-lived-data), and in 5 of 16 at the highest peaks.
Two of those runs have eight rounds: they outgrew the history budget and failed in the ninth, so the benchmark now uses three clusters. One more run, which we cut short, met them in 3 of 6; in it the host's speed fell to a quarter.

The slower machine had flattered us. There p99 crept up to 10 ms well before the workers were saturated, so "peak" left room. Here it stays low until they are, and any loss of capacity starts a queue.
We guessed the disk, which was writing 700 MB/s, but its requests took 0.1 ms with and without the backfill. So we ran the load in a closed loop, twelve times 2 s for each row, in turn.

| Beside the load | Thousand operations a second, median | Write p99, ms |
|---|--:|--:|
| Nothing | 1,231 | 6.0 |
| A busy loop on the indexer's cores | 1,177 | 6.5 |
| A busy loop on the servers' cores, under `SCHED_IDLE` | 1,058 | 7.3 |
| A backfill | 1,034 | 7.4 |

A backfill costs 16%, and a loop that can never preempt a worker costs 14%, though nearly two of the six cores were idle. So the price is probably that of using a core's other hardware thread at all, and no priority can avoid it.
A throttle that backs off when the workers are saturated would spare the writes, and miss 200 MB/s instead. We did not build it: p99 without a backfill varied too much here to show what it gains.
