# An archive: a chain of marks

**The problem.** A backup was a full copy in a local folder, and `restore --at` needed the old cluster. So a lost region lost every sale since the last backup.

[Marks](marks.md) name one moment. An archive is snapshots, and then the records up to one mark after another. A backup is the same two steps, with one mark. `backup/chain.go` has the layout. Options with no figures below lost by reasoning.

## What a mark lists

| Option | |
|---|---|
| Every partition's snapshot, each renewed by itself | About 100 KB a second for 1,024 partitions, and pruning must read every mark. |
| **The mark before it, its bundles, and one set of snapshots** | A quiet partition's snapshot is renewed with the busy ones. In return every object has a number, and pruning deletes all below one. |

`--at` goes to a mark and not to the millisecond, since only a mark has no effect without its cause.

## Several processes

Some stores ignore conditional writes, and a lease in the cluster cannot fence a write to a bucket. So nothing is locked, and no name is used twice. A process lists the newest mark before each of its own, and stands by if that is another's.
A race forks the chain, and both forks are whole.

All processes share the snapshots, through a plan in the store. The first version kept a renewal in one process's memory. A crash lost all of it, and so did each change of the process that marks.
The records are not shared: one process reads them all. At 15,000 operations a second that took a tenth of a core. Where it stops keeping up has not been measured.

## History

An archive's position is a named consumer's record, so trims, fills, warnings and `baton forget` needed no change. A restore drops those records, or the new cluster would keep history for nobody.

Such a position is a sequence, which holds no record that changed no key. Holding by index would never end, since the record of the hold comes after it. So a piece may skip such records, and then carries the partition's consumers.

## The library

minio-go is one module, where the AWS SDK needs several for a client, its credentials and multipart uploads. It buffers a part in memory unless it is told the size, so uploads pass through a file.

## What it costs

`go run ./benchmarks archive`, with four nodes on eight EPYC cores, a million keys, a gateway, and a folder on the nodes' disk. The steady load was 70% of the peak, about 60,000 operations a second, for 8 s.
Each row is one run, without the archive and then with it. The first version asked each partition by itself, and the second asks 32 in a round trip.

| | Newest mark's age at p99, s | Write p99, ms | Flat out, thousands a second | Slowest write at a kill, ms | Cores waited for the host, s |
|---|--:|--:|--:|--:|--:|
| One by one | 3.27 | 7.9, 5,587 | 142, 60 | 21, 23 | 184 |
| | 1.35 | 77, 8.0 | 60, 134 | 1,510, 23 | 95 |
| | 1.43 | 7.1, 9.6 | 135, 124 | 22, 31 | 21 |
| **In batches** | 1.11 | 442, 9.3 | 131, 141 | 117, 17 | 20 |
| | 1.14 | 7.2, 14.4 | 143, 120 | 17, 23 | 8 |

A third run in batches passed its limit of 110 s, with 118 s of waiting, and gave no figures.

The host was too noisy to settle anything but the mark's age. The quietest run had 0.84 of the throughput and twice the p99.

### Small reads on the worker

The first guess at the cause was the pause. But that lasts 0.8 ms at the median and 4.3 ms at most, in 55 marks on a busy machine, so it touches a thousandth of the writes.
The cost is the burst after it. Each of 1,024 partitions went to another thread and back for a few kilobytes, and was answered in a packet of its own. Now a worker answers at once if the records are in memory and under 32 KiB.

These runs were on a quiet host, in turn, with `--rate 60000 --duration 8s`. That is only a third of the rate flat out. With `--store /dev/shm`, memory stood in for a store on other machines, so the age lacks a bucket's three or four round trips. The nodes used the real disk.

| | Age at p99, s | Write p99, ms | Flat out, thousands a second | Slowest write at a kill, ms | Cores waited for the host, s |
|---|--:|--:|--:|--:|--:|
| On another thread | 1.13 | 4.7, 6.8 | 175, 160 | 17, 16 | 0.4 |
| | 1.10 | 4.8, 7.0 | 178, 172 | 16, 15 | 0.4 |
| | 1.11 | 4.7, 5.6 | 180, 178 | 16, 18 | 0.3 |
| **On the worker** | 1.08 | 4.4, 5.4 | 188, 186 | 15, 13 | 0.3 |
| | 0.98 | 5.2, 5.2 | 177, 183 | 23, 20 | 0.4 |
| | 1.06 | 4.6, 6.0 | 182, 168 | 15, 17 | 0.4 |

| With the archive, over without | Target | Before: median, worst | After: median, worst |
|---|--:|--:|--:|
| Throughput | 0.93 | 0.97, 0.91 | 0.99, 0.92 |
| Write p99 | 1.1 | 1.45, 1.46 | 1.23, 1.30 |
| Slowest write at a kill | 1.1 | 0.94, 1.13 | 0.87, 1.13 |

The ranges overlap, so three runs do not prove the gain. The p99 misses its target, and the others meet theirs only at the median.

### A backup and a restore

A backup of 290 MB takes 1.6 to 2.0 s, about three times as long as copying it, against a target of 1.5. Sending a megabyte in each round trip, in place of 64 KiB, gained nothing here, where a round trip is nearly free.
A backup into memory was hardly faster (1.4 s against 1.4 to 1.6), so the limit is at the nodes. Each writes and syncs a snapshot of every partition, two at a time, before it sends that, and here all share one disk.
Sending straight from memory was not built: a slow store would then hold the copy's one snapshot, for which trims and fills wait.

A restore onto three copies takes 3.7 to 4.7 s, or twice as long as three such copies. It reads the snapshots twice, since it checks all before it touches a node.

### One node at a time

That explanation missed a cause, which the nodes' logs showed. An active's partitions are numbered side by side, and both commands took them in order. So one active worked at a time, however many there were.
A restore also rested for a second at its end, since its polling counted the load as the cost of a status.

Each row adds a change to those above it. Four idle nodes and the program shared four Xeon cores of a busy machine, with 285 MB in 1,024 partitions. A synced copy of that took 0.75 to 1.45 s.

| | Backup, s: median and range of three | Restore, s: two runs | The program's processor time in those restores, s |
|---|--:|--:|--:|
| Before | 3.4 (2.0 to 5.7) | 5.3, 4.9 | 2.4, 2.3 |
| Actives take turns | 1.9 (1.5 to 2.2) | 5.1, 5.7 | 2.2, 2.4 |
| No rest at the end, which changes only a restore | 2.5 (1.5 to 3.1) | 3.8, 4.2 | 2.1, 2.4 |
| 32 MiB of ballast for the collector | 2.1 (1.9 to 2.3) | 4.4, 3.9 | 1.6, 1.8 |
| **Reading through 4 KiB, not 128** | 1.6 (1.5 to 1.7) | 3.7, 3.8 | 1.4, 1.5 |
| With `--parallel 32` | 1.1 (1.1 to 1.2) | 3.3, 4.3 | 1.4, 1.7 |

The small buffer changes only a restore too, so the backup's column shows how large the noise is. The default stays at 8, since [32 at least doubled the write p99](backup.md#how-many-at-once).

On one machine the limit is the processors, and not the disk. A copy takes 0.24 s of processor time. A backup takes 1.6 s in the program and 2.1 s in the nodes, and writes and syncs each partition twice.
A restore takes 11 s in the nodes. A quarter of that is filling replicas and a seventh is building keys, in a flat profile. Eight cores need 1.4 s for it, which is as long as three copies take.

### At 70% of the rate flat out

The benchmark now offers that, and takes its backups before the kill, whose healing had shared the disk with them. It also times three copies at once as a restore's limit. That is about half of three copies in turn, so the earlier ratio of two was too kind.

e2c4a860 took turns with f92e1311, which has the four changes above. It also spreads the reads after a mark over a quarter of a second, in the hope of a lower p99. [Performance](figures-before-fe426946.md#archives-and-backups) has the command. Pairs are without the archive and with it.

| | Offered, thousands a second | Age at p99, s | Write p99, ms | Flat out, thousands | Slowest write at a kill, ms | Backup, s: idle, under load, a copy | Restore, s: and three copies | Cores waited for the host, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Before | 31 | 1.14 | 513, 49 | 47, 52 | 208, 200 | 3.0, 4.1, 0.98 | 5.7, 1.47 | 416 |
| | 48 | 1.15 | 1,237, 1,035 | 57, 60 | 230, 700 | 3.0, 4.6, 1.00 | 7.0, 1.66 | 397 |
| | 58 | 1.14 | 304, 286 | 85, 87 | 364, 97 | 2.5, 3.5, 0.84 | 5.2, 1.33 | 231 |
| After | 34 | 1.33 | 173, 519 | 57, 96 | 101, 109 | 3.0, 3.7, 1.06 | 5.3, 1.51 | 414 |
| | 47 | 1.32 | 256, 790 | 69, 57 | 98, 344 | 2.3, 3.6, 0.82 | 4.7, 1.46 | 335 |
| | 62 | 1.28 | 257, 14 | 80, 127 | 826, 29 | 2.7, 4.5, 0.92 | 3.8, 1.19 | 198 |

The host was overloaded, so these say nothing of latency or throughput. Each transfer was timed next to its copy, and those ratios are steady. They are from the clusters without an archive.

| Over the disk's limit, target 1.5 | Before | After |
|---|--:|--:|
| An idle backup | 3.0 (3.0 to 3.0) | 2.9 (2.8 to 2.9) |
| A backup under load | 4.2 (4.2 to 4.6) | 4.4 (3.5 to 4.8) |
| A restore | 3.9 (3.9 to 4.2) | 3.2 (3.2 to 3.5) |

All three miss. Taking turns gained a backup nearly nothing here, where the nodes share their cores and disk. It has not been measured on separate machines.
Spreading the reads added 0.18 s to the age and showed no gain, so it was reverted.

### In turns on one cluster

`archive --turns` starts and stops the archiver on one cluster, since two clusters differ by more than it costs. All runs below have the cores above and `--store /dev/shm`, at 841c7c57 or f050c433.

On a quiet host, turns of 10 s still had a p99 of 7 to 361 ms with no archive. That was the benchmark's fault. Its 32 connections allowed 512 requests in flight, which capped the rate at 190,000 a second, and the load queued for them.
With 256 the peak is 490,000 to 580,000, so the earlier "70%" was at most a quarter of it. The steady load below is 370,000, or 345,000 to 408,000 in the first table's first two rows.

| Write p99, ms, in three runs | Without | With | Ratio |
|---|--:|--:|--:|
| Two turns of 10 s, with the archiver on the load's cores | 13, 26, 16 | 35, 22, 30 | 2.8, 0.8, 1.9 |
| The same, with no status after a mark | the same | 26, 181, 53 | 2.0, 7.0, 3.4 |
| **One turn of 28 s, on cores of its own** | 15, 12, 14 | 27, 28, 23 | 1.7, 2.3, 1.6 |
| Two turns of 10 s on those, never renewing the snapshots | 17, 13, 20 | 24, 25, 19 | 1.5, 1.9, 1.0 |
| The same, with all batches 6 ms apart | the same | 30, 20, 20 | 1.9, 1.5, 1.0 |

No run waited for the host for over a second. So the target of 1.1 is missed, and not because of the status, the renewals or the burst. The commit "Try settling debts late, and spacing all of an archive's questions" has the last row's code.

The next guess was the pause, which under this load took 2.7 ms at the median. The controls met a slower machine, where the load was over 80% of the peak. One run of three waited for 367 s, and is left out.

| Write p99, ms, in two runs of two turns of 8 s | |
|---|--:|
| No archive | 22, 28; 18, 19 |
| Pauses, and nothing else | 24, 45; 27, 35 |
| Everything but the pause, which gives wrong marks | 38, 56; 40, 31 |
| `--every 2s` | 85, 75; 50, 60 |

In the median second, the pauses alone had a p99 of 19 ms, as did no archive, and the rest had 34. So most of the cost is in reading the records, and fewer marks are worse.

It is not processor time: in a profile at 120,000 a second, serving the archive took under 2% of the nodes'. But a checkpoint frees its records' memory whether or not the archive has them, and they must then be read from the disk that the journals sync to.
The nodes' disk reads were 6% of what the archiver received with 15 MB between marks, 53% with three times as much, and all of it with six times. The benchmark's load is the middle case. That those reads make the p99 is inferred, and was not isolated.

**The limit** is the pause, which [cannot go](marks.md#can-the-pause-go). At 70% of capacity, a pause of 3 ms leaves a queue for 7 more. So it touches 1% of a second's writes, and 1.1 is just within reach.
Not tried: more frequent marks, which cost more pauses; and keeping records in memory until an archive has read them, which needs a bound for an archive that stalls.

**Throughput** flat out, over that without, was 0.98, 0.93 and 0.97 with 32 connections. With 256 it was 0.89, 0.96 and 0.97, in runs that waited for 45, 21 and 1 s. Each is of the medians of three turns of 5 s. So the target of 0.93 is met, but for the noisiest run.

### The other targets with 256 connections

These runs are of 5f306534, by [the command in the manual](figures-of-v0.4.md#archives-and-backups). Each had a cluster without the archive and then one with it. The cores waited for the host for 3.0, 0.7 and 0.8 s.

| Offered, thousands a second | Archive | Age at p99, s | Write p99, ms | Flat out, thousands | Slowest write at a kill, ms | Backup, s: idle, under load, a copy | Restore, s: and three copies |
|--:|---|--:|--:|--:|--:|--:|--:|
| 310 | No | | 20 | 455 | 34 | 1.29, 2.99, 0.82 | 2.99, 1.09 |
| | Yes | 1.20 | 44 | 433 | 46 | 1.73, 3.08, 0.75 | 5.91, 1.69 |
| 325 | No | | 13 | 463 | 31 | 1.65, 2.55, 0.71 | 4.08, 1.11 |
| | Yes | 1.28 | 102 | 453 | 35 | 1.59, 2.74, 0.70 | 5.39, 1.46 |
| 341 | No | | 24 | 499 | 27 | 1.60, 2.35, 0.66 | 4.15, 1.27 |
| | Yes | 1.26 | 23 | 439 | 40 | 1.59, 2.79, 0.72 | 5.54, 1.66 |

The age meets its target, though 5 s hold only about five marks. Backups and restores miss theirs. The p99 and the rate flat out are from two clusters and short loads, so the turns above say more of those.

In turns on one cluster, at 323,000 to 356,000 a second, the slowest request at a kill took 42, 35 and 52 ms with the archive, and 28, 30 and 46 without. So all six pairs miss 1.1, at 1.13 to 1.51. In each the archive's turn came second.
Earlier runs of `--turns kill` had passed their time limit. Here a pair of turns took 12 s, and nothing hung. But no node was killed twice here, and one that keeps failing is kept out. Five kills of one node took 0.4, 2.5, 8.5, 30 and 30 s to settle, with an archiver or without, and a new archiver had its mark within 1.1 s each time. That wait is the likely cause.

## Known limits

- An archiver that is slower than the writes, or away for longer than the history lasts, gets gap after gap. It keeps only the set that it is taking.
- Only a restore or `--verify` notices that somebody else has deleted an object, other than the newest mark.
- [Four earlier limits](bugs/open-limits-of-an-archive.md) are gone. One part of the first cannot go.
