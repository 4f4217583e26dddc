# Waiting for memory, and for a core

After [the first round](write-path.md) Baton served 1.5 times durable Valkey's load with 30% writes and 1.7 to 2.0 with all writes; pipelined, 2.2 and 2.8. One node
served no more pipelined writes on 8 cores than on 2. It now stands at 1.96, 2.75, 2.88 and 3.32. [The figures at 679f921](figures-at-679f921.md#throughput-beside-valkey) has those runs.

A pipelined write cost 16 µs of processor time, and moving the journal to memory did not raise throughput. A small program said why. On this machine a cache line takes
**280 ns** to pass between cores, and a random load from as little as 8 MB takes **190 ns**. A write locked its three copies 14 times, on five or more threads.

Runs of the same build differed by a fifth, so we kept all the clusters of a comparison running and gave each the load for a second in turn, three to five times.
A gain below is the median of those pairs' ratios. "Busy" means that other work shared the machine and its disk. We could not see effects under about 5%.

## Kept

| Change | Measured against | Gain |
|---|---|---|
| A lane into the journal for each worker, and tickets in place of receipts (14fe0b5) | The start; busy | 1% for pipelined writes, 3% mixed, and −7% unpipelined |
| Prefetching in groups of 16 (9534fd4) | The start; busy | 25% for pipelined writes and 43% mixed. Quiet, 13% for writes |
| Paced checkpoints (a21e852), and short turns (9bca42c) | The row above; busy | 14–18% unpipelined, 6–16% pipelined |
| All of those | The start; quiet | Pipelined writes 28%, with p99 from 12.6 to 9.4 ms; unpipelined, 3–10%. One node's writes on 8 cores, 71% |
| Spinning for 30 µs before parking on a lock (e057874) | One node on 8 cores; busy | 29% |
| Gates that open without the lock; no prefetch from a locked copy (cd488e7) | The same | 6–7% |

**Lanes.** A partition's entries may now take different lanes, so each carries a Lamport stamp, and the journal's thread merges by it. The file's format did not change.
An active's own sync has nearly always ended before its last acknowledgement comes, so it just compares tickets then. We had expected 15% from this alone, since that was
the share of the profile that it removed. **It gave nothing:** the misses moved to whoever touched the copy next. Its worth is that no single thread or lock now sees every write.

**Prefetching had lost before** (bcc2f33). That version asked only for the copy, and for reading, so the lock still had to take the line from the other core. This one uses `PREFETCHW`
for what will be written, and follows the chain from copy to store, directory, segment, slot and entry, a step at a time for 16 commands. We did not measure the two changes apart.
Each step takes the partition's lock, which is cheap once the line is here, and keeps the code free of races.

**Pacing.** `perf sched` showed all three nodes checkpointing at once, since they journal the same bytes, and syncs of 4–8 ms meanwhile against a usual 0.5.

**Spinning.** A worker that parked on a hot partition's lock lost its thread, and 8 cores were only 6.1 busy. We had blamed only the journal for the poor scaling.

## Not kept

The traces also showed workers queueing for up to 4 ms behind each other while other cores stood idle. 01a7c97 gathers what we tried against that, chosen by `TRADE_OFF`,
and 2586436 removes it. Each was measured on the main branch of its moment.

| Design | 30% writes, unpipelined | All writes, pipelined | |
|---|--:|--:|---|
| `pin`: each worker on its own core | +15% | −9%, and p99 from 9.4 to 13.8 ms | quiet |
| `yield`: a busy worker offers its core every 200 µs | 0% | −3% | quiet |
| `slices`: 100 µs scheduler slices for every thread | 0% | −8% | quiet |
| `poll`: spin for 200 µs before sleeping | | +3%, on an eighth more processor time | quiet |
| `bell`: wake the journal through the kernel, not Go's scheduler | −1% | | busy |
| A profile-guided build | 0% | 0% | busy |

Pinning might have met the unpipelined target. But a pinned worker cannot leave a core that a checkpoint or the collector has taken, and nodes that share a machine
would have to be told which cores are theirs. It would also be fair only if Valkey's processes were placed by hand.

For moderate load on many peers, we ran 35,000 writes a second over eight nodes, on the busy machine. `hold` keeps a link's next frame until the last is answered, and `doze` rests a worker for 300 µs
after each round. A write cost 169 µs of processor time with neither, 173 and 170 with one, and 152 with both. A doze would delay every read of a client that has one request in flight, so we left both out.

## What still stands in the way

**30% writes, unpipelined.** A read costs 10 µs and a write 40. Sending is 35% of an all-write profile, of which 14 points are waking the receiver, and the nodes keep only 4.7 of 6 cores busy:
more connections raise p99 past the limit first. Turns, `pin`, `yield` and `bell` were aimed at this.

**30% writes, pipelined.** Again 4.8 cores of 6. Of pipelined writes' time, system calls are 28% and the prefetch instructions themselves 12%. Lanes, prefetching, `slices` and `poll` were aimed at this.

**One node, pipelined.** Under Zipf 0.99 one key gets 6.5% of all requests, and its partition's lines pass between cores on every one. On 8 cores spinning for locks was 16% of the profile
before cd488e7, prefetching 14%, and 6.3 to 7.0 cores are busy. With all writes the one disk also takes 0.9 GB a second; with its files in memory the node served 1.9M
against 1.3M, though in another sitting. Lanes and spinning were the two designs. [Partition owners](partition-owner.md) have not been tried on 8 cores, and are the next thing to try.

**Values of 1 MB** went from 0.9 to 1.1 times Valkey, which is within its range. The disk seems to be the limit: each copy writes a value twice, which is 2.6 GB a second in all, while 3.9 cores of 6 are busy.
Copying is 23% of the profile and checksums 18%. [Pooled buffers](wide.md) were one design; in the other a lane refers to the log, so that the worker no longer copies a value into the journal.
Writing a large record only once would need a new format, and was not built.

**When 10,000 connections arrive,** Linux doubles the table of descriptors several times, and each doubling can hold up a thread that wants one. The node now grows it at boot (7b19aa2).
With that and turns, and the crowd coming from a process of its own, write p99 fell from 549 to 126 ms in one run each. In `benchmarks/soak`, where the crowd shares a process with the load,
the median fell from 272 ms to 6 but p99 only from 952 to 554. [The rest was the worker's own time](crowds.md).
