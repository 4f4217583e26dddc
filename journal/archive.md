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
The records are not shared: one process reads them all.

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

The target of 3 s for a mark's age is met. The host was too noisy to settle the others, but the quietest run misses them: 0.84 of the throughput against 0.93, and 2.0 times the p99 and 1.35 times the slowest write against 1.1.
The cause was not traced. A mark reads all partitions in one burst, and spreading that over the second has not been tried.

A backup of 290 MB took 1.8 to 2.5 s, three times as long as copying it, against a target of 1.5. A restore onto three copies took 3.9 to 5.2 s. It reads the snapshots twice, since it checks all before it touches a node.

## Known limits

- An archiver that is slower than the writes, or away for longer than the history lasts, gets gap after gap. It keeps only the set that it is taking.
- Only a restore or `--verify` notices that somebody else has deleted an object, other than the newest mark.
- [Four earlier limits](bugs/open-limits-of-an-archive.md) are gone. One part of the first cannot go.
