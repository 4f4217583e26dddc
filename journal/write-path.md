# Where a write's time goes

At the baseline a pipelined write cost 19 µs of processor time over its three copies, though parsing it and storing it take about 1 µs each.
The profile had no peak. It was a long list of one-line functions: `segment.find`, `Mutex.Lock`, `chunk.last`, `FailoverLog.Find`. Each was a load from memory. With 1,024 partitions
a batch of 500 writes meets 400 copies, so nothing about a copy is in cache when its turn comes, and in a virtual machine each TLB miss walks two page tables.

Three nodes shared 6 cores of a quiet machine, with 1M keys. Old and new ran in turn, three times for 3 or 4 s. Figures are thousands of operations a second: the median, and the range.

## Kept

These three were measured together, b897780 against 06bfa76, so their shares are not known.

- **Replicas apply in batches** (8378fab). Applying was 21% of the profile. Nobody reads a replica's keys, so it waits for 32 records, asks for all their slots, then for all their entries, and only then applies them.
- **Batches end with a worker's round** (e1a2cc8). The journal used to sync at the first record, so it made its smallest batches when the cores were busiest. A timer would have cost a lone writer; the end of a round costs nothing when the round is one command.
  The same commit makes a busy loop yield every 4 ms, because the Go runtime's monitor took it for a hog and spent 5% of the node watching it.
- **Huge pages under the Go heap** (06bfa76). Turning them on for a whole machine had taken all-write pipelines from 167–183 to 232 in one noisy trial, which is how we knew.

| Case | Connections × pipeline | Before | After |
|---|---|---|---|
| 30% writes | 768 × 1 | 148 (131–160) | 184 (158–192) |
| All writes | 512 × 1 | 90 (88–102) | 106 (102–121) |
| 30% writes | 72 × 64 | 624 (623–682) | 817 (765–981) |
| All writes | 36 × 64 | 256 (253–284) | 332 (326–340) |

## Not kept

**Prefetching the copies that a batch is about to meet** (bcc2f33), on the links and in the journal's receipts. `Mutex.Lock` was 9% of the profile, and we took that for the first touch of each copy.

| Case | Without | With |
|---|---|---|
| 30% writes, 512 × 1 | 176 (165–190) | 180 (170–187) |
| All writes, 24 × 64 | 383 (373–423) | 356 (352–397) |

Probably a locked instruction mostly waits for the *stores* before it, into cold journal and log memory, which no prefetch of the copy helps. We did not confirm that.

**More workers than cores.** The nodes used only 4.5 of their 6 cores, so we gave each four workers for two. Unpipelined it lost a fifth (140 against 176), and its p99 went from 10.7 to 16.9 ms: rounds got shorter, so batches did.

[Goroutines](event-loops.md) and [partition owners](partition-owner.md) did not win either.

## What was left

With one request in flight, 45% of a node's time is the one `send` of each reply, which on loopback includes waking the client, and 8% is the `recv`. Valkey pays the same.
For pipelined writes the largest items are system calls (20%) and copying (12%): an active copies a value into the record, the store, the log, the journal, two links and the segment.
[The next round](throughput.md) started from here, and made prefetching pay.

# What an idle node costs

An idle node took 8% of a core, with 24 on one busy machine. We had budgeted for heartbeats, and they were a quarter of it. Two thirds was the runtime's monitor again: it takes the processor from
a thread that has been in `epoll_wait` for a while, and then polls every 20 µs in case there is more to do, 2,600 times a second in all. [The benchmark that chose a plain blocking call](poller-sleep.md) had missed this.

| Design | Share of a core, median node |
|---|---|
| Always block in the kernel | 8.5% |
| Block for up to 2 ms, then park in Go's poller | 2.6% |
| Also send all heartbeats at the same moment of the cluster's clock | 2.7% |
| Also ignore sockets for 5 ms after sending, to read them all at once | 4.2% |

Each is one run on a machine whose load was changing, and the last two were not committed. Parking goes through a second epoll instance that holds the first only while the loop is parked. Otherwise Go's poller would wake for every event of a busy loop too.

**That first version cost busy nodes 13%,** which we found only because main came out no faster than the baseline without pipelining. With 400 connections it served 129 thousand operations a second (125–136) where
the commit before had served 150 (140–159). We changed three suspects at once: a loop now blocks for 8 ms before it parks, yields only when it has work waiting, and is in the second epoll instance only while parked.
That gave 155 (143–181) against 158 (148–164), and an idle node took 4.3%. [It now takes 1.2%.](node-costs.md#waking)
