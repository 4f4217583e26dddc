# What a written byte costs the disks

With 5.3 GB a node, 1b2439f8 put 20 to 22 bytes on three disks for each byte that clients wrote, and write p99 was 4.7 times as long in seconds with a snapshot. We aimed for 10 and 1.5. **The first is missed, and the second is met in two runs of three.**

## Measured

`go run ./benchmarks large --gb 0.2 --keys 100000 --partitions 16 --events steady --server-cpus 0-19 --load-cpus 20-29`, on 32 cores of an EPYC with one virtual disk. The two versions ran in turn.
The data is small so that the history turns over twice in 27 s. We did not run it with more, where a snapshot lasts longer.

| | Bytes for each written | Records | Snapshots | Padding and the rest | Write p50, ms | p99 with a snapshot, and without |
|---|--:|--:|--:|--:|--:|--:|
| 1b2439f8 | 17.3 | 8.5 | 7.2 | 1.6 | 3.3 | 9.7, 9.0 |
| | 19.1 | 8.5 | 7.7 | 2.8 | 2.0 | 6.2, 3.8 |
| | 18.4 | 8.6 | 7.2 | 2.6 | 2.1 | 6.6, 4.0 |
| **With [layers](layered-snapshots.md)** (5a5852b0) | 14.4 | 8.6 | 3.5 | 2.4 | 2.4 | 8.0, 6.3 |
| | 14.6 | 8.6 | 3.3 | 2.8 | 2.1 | 5.4, 3.8 |
| | 14.9 | 8.5 | 3.7 | 2.6 | 2.0 | 6.8, 3.7 |
| And small batches at least 0.5 ms apart | 13.2 | 8.6 | 3.7 | 0.9 | 3.1 | 7.0, 5.3 |
| And 1 ms apart | 12.7 | 8.6 | 3.5 | 0.6 | 3.6 | 8.3, 5.9 |
| And files written 128 KiB at a time, not 1 MiB | 13.6 | 8.6 | 2.2 | 2.8 | 2.0 | 7.3, 3.6 |

The cores waited for their host for 54 s in the first row, for 29 s over the fourth and seventh, and for under 3 s in the others.
A write counts as 280 bytes, though a checkout or a script writes several values. That makes every figure about a tenth too high, by estimate. The last row's change cannot save bytes, so its snapshots show how much that column varies.

## The limit

A record is written to the journal and again to [a segment](history-layout.md), on three nodes, so this design cannot go below 6. With records' headers and the values that expiries carry, it is 8.6.
That leaves 1.4 for snapshots and padding, which take 6. No tuning reaches 10.

| Design | Verdict |
|---|---|
| Layered snapshots | Kept. They save about 4. |
| Rest after a small batch, so that the next is fuller | Built, and taken out in the next commit. It saves 1.7 to 2, and the median write takes a third to three quarters longer. Latency is what Baton is for, and a busier node fills its batches by itself. |
| Pad to 512 bytes | Not built. Most SSDs map 4 KiB, so they would write as much, and a torn write could reach the batch before, which was acknowledged. |
| Start a batch in the last one's block | Not built. That block is written again, so it saves the ring's room and no writes, and it can tear in the same way. |
| Keep the journal as the history | [Built earlier](history-layout.md#the-options), as B. It would save 4.3, and so come to about 10. But sending one partition read 23 to 53 times its size, and that is what healing does. |

## Write p99 during a snapshot

The ratio was 1.3, 1.4 and 1.9, against 1.1, 1.6 and 1.6 for 1b2439f8. So at this size layers do not make a snapshot gentler. They make it rarer: 18% of writes met one, against 26%.

We guessed that a journal's sync queues behind a snapshot's write of 1 MiB. With writes of an eighth of that the ratio was 2.0, so that is not the cause. A snapshot also syncs, renames and frees files, and follows a checkpoint. We have not told those apart.
