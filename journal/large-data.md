# Moving, healing and restarting with much data

With 5.3 GB a node, 1b2439f8 took 4 to 13 times what the disk needed to rebuild, add or drain a node. After a kill of all nodes, no partition served for 9 to 16 s.

## The pace of fills

Fills sat at their floors until a trim reached their history, and then ran with no limit. There were three causes.

- One level served all classes, and tolerated writes that were 15% slower. A disk's noise is more than that.
- One slow period of 20 ms cost as much of the level as a dozen good ones gained.
- At its floor a move rests for 31 ms after a step. The periods that it slept through counted as wanting nothing, and lowered the level again. So the floor held it.

The first guess was that a higher tolerance would do. In the test of a noisy disk it left a move with 3% of the time, and only the third fix gave it over 80%.

A fixed rate such as 150 MB/s was not built: it is more than a network of 1 Gbit/s has, and a tenth of what a good disk can do. Fills have a level of their own, which settles where writes take twice their usual time. The jump to no limit is gone. In its place healing has a floor of twice the journal's rate, so a fill ends before its pinned history is too large.

## Refills from memory

The first run at size showed rebuilds at six times their limit, with 8.7 GB written for 5.2 moved and one core busy. A refill was the snapshot file and all the log since, which can be as large as the data.
The new copy journalled that log a megabyte at a sync, in the way of its node's writes, and wrote it again at checkpoints. Its own journalling thus slowed the writes by which it was paced.

| Option | Result |
|---|---|
| Take a new snapshot file first | Not built. The source writes and reads the whole copy once more. |
| Let a fill write its records straight to segments | Not built. It still applies each, and a hot key's many times. |
| Fetch from the replicas too | Not built. A node's 50 copies have their actives on all its peers already, and the receiver was the limit. |
| **Send a snapshot from the active's memory, and the log afterwards as older history** | Built, once the log is over 4 MiB. |
| Tolerate 4 ms more for each write, and give fills twice the threads | Measured once, below, and dropped. |

A store allows one snapshot at a time, and keeps old values for it. So the keeper's snapshots and a shortage revoke a fresh one, and the next try reads the file.

The first version fell back on the file just when it mattered most. An active that has lost both replicas has applied writes that it cannot save, and a snapshot may hold none. It now undoes them first, as a promoted replica has never applied them.

To see what it gains by itself, one commit ran in turn with and without it: `--gb 0.7 --keys 100000 --partitions 16 --rate 5000 --events add,two`, on four cores of a busy machine.

| Three runs | From the file | From memory |
|---|--:|--:|
| Outage when two are lost, s | 0.9, 1.0, 0.8 | 0.7, 0.8, 0.5 |
| Adding a node, s | 2.3, 2.7, 2.2 | 2.5, 3.0, 3.8 |
| GB through the journals meanwhile | 0.22 | 0.02 to 0.03 |

So it shortens the wait for a copy that counts, and keeps the fill out of the journal. A whole move is slower, since it waits for the history too, and the keys in that are sent twice.

## A consumer's snapshot

It did not scale with processes because the nodes held it at a backfill's floor, where writes may be only 15% slower. It now has a fill's tolerance until it has caught up.
On four busy cores, 1.3 GB took one consumer 4.1 s and four 3.9 s before, and 2.9 and 2.7 s after, in one run each. So it is quicker, but scaling is still not shown: those cores were the limit.

## Refills through epochs

Every epoch threw away a half-fetched snapshot. A new request with an offset would need a new format, and the supplier's file may have been replaced by then. So the transfer just goes on, and the next active's request for a refill joins it. A forced recovery, or the source's leaving the set, breaks it off.

A consumer's snapshot does the same with `CONTINUE`. Its stream still ends with its epoch, and only the open file is kept. If the active moves, that one partition begins again: another node's snapshot is from another moment.

## Rebuilding sooner

`rebuild-after` fell from a minute to 10 s, and a node that said that it was stopping still gets a minute. That makes a return in mid-rebuild common. The plan then gave the node an even share of any partitions, and not those on its disk. So the controller remembers the plan from before each absence. A new controller does not know it; keeping it in the map would mend that, at the price of a second plan there.

## Loading in the background

| Design | Verdict |
|---|---|
| Load each log first and the keys later | Not built. A log's replies and names need all its records, which is half of the work, and a copy would answer a recovery before its snapshot was known to be sound. |
| Load each copy aside, and hold checkpoints until all are loaded | Not built. The loaded copies fill the journal, and their partitions then stall. |
| The same, with checkpoints carrying the unloaded copies' journal entries into a segment | Chosen |

A loading node reports no sizes, is no spare, and holds up a forced recovery. If it reads nothing for 10 s it falls silent, or a hung disk would keep its partitions a copy short for ever.

A table is sized from the first 32,768 keys of its snapshot, which needs no count in the format. Three runs of `BenchmarkLoadingASnapshot` on a busy machine gave 0.49 to 0.75 s for two million keys, against 0.52 to 1.8 s, which shows no gain beyond the noise. A third of the time went to touching fresh pages. An earlier prototype that was told the count saved 18% at 20 GB, in two runs.

## What is measured

`go run ./benchmarks large --gb 5 --server-cpus 0-19 --load-cpus 20-29`, on 32 cores of an EPYC with one virtual disk, at 25,000 operations a second for each node. Each column is one run.
A cell has the seconds, then those over the limit, then the slowest request in ms. No request failed, no live node was failed over, and every key was read back.

| | From the file (0109fdbf) | From memory | From memory, 4 ms more, twice the threads | From memory, 4 ms more, 0.5 GB |
|---|--:|--:|--:|--:|
| The disk writes, GB/s | 2.6 | 1.2 | 1.9 | 1.3 |
| Seconds that the cores waited for their host | 4 | 292 | 118 | 144 |
| Add a node | 25.1; 7.8; 80 | 17.2; 2.6; 73 | 9.9; 2.3; 74 | 3.0; 3.3; 79 |
| Drain | 18.5; 6.0; 198 | 32.7; 4.1; 456 | 17.7; 3.0; 835 | 3.5; 2.7; 123 |
| Rebuild | 12.5; 6.3; 65 | 10.2; 2.4; 55 | 24.1; 10; 6,144 | 2.3; 3.8; 76 |
| Outage when two are lost | 4.5; 4.5; 4,444 | 4.1; 1.9; 3,975 | 1.9; 1.4; 1,872 | 0.7; 2.3; 764 |
| After a kill of all, the last serves | 8.0; 1.25, and the first after 1.5 s | | | 2.3; 1.35, and the first after 1.1 s |

The host was crowded in the last three runs, and its disk half as fast, which flatters their ratios. So they suggest a gain and do not prove one, and no move has met twice its limit. When calm, the first run's slowest request took 140 ms.
We could not tell whether the requests of 6 s came from the host or from the freer pace, and kept the old pace. A run of all events with 4 ms more was stopped at a limit of four minutes, and its figures were lost.

On four busy cores with 1 GB a node, 830,000 keys with one deadline were gone in 2.1 to 3.2 s, and no request failed. The slowest took 61, 152 and 1,078 ms, the last while all four nodes' files were slow together.

While copies of 400 MB were dropped, the slowest write took 14 ms in each of two runs with the folders in memory, and 517 ms in one on a disk that other work shared. A later run on that disk gave 20 ms.

### Beside 1b2439f8

`--gb 1 --keys 100000 --rate 10000`, with all nodes and the load on four cores of a busy machine. Those cores are the limit there, and not the disk, so this shows only the direction. A cell has each run's seconds, and in brackets those over the limit.

| | 1b2439f8 | Now | Target |
|---|--:|--:|--:|
| Add a node | 22.3 (22) | 6.5 (6.5), 8.8 (6.8) | (2) |
| Drain | 39.2 (56) | 14.8 (21), 12.2 (14) | (2) |
| Rebuild | 17.4 (22) | 9.3 (8.5) | (2) |
| Outage when two are lost | 1.6 (4) | 1.2 (2.4), 1.1 (1.8) | (1.2) |
| After a kill of all, the first serves | 3.5, 4.7 | 1.4, 1.3, 1.2 | 2 |
| The last | 3.9 (1.2), 4.7 (1.9) | 5.9 (2.5), 6.3 (1.6), 4.2 (1.4) | (1.1) |
| A snapshot by one consumer; by four | 4.6; 5.7 | 4.1; 2.8, and 3.8; 3.9 | |
| 810,000 keys expire at once | 4.2 | 2.9, 3.5 | |

No request failed, and no live node was failed over. The slowest request of a move took 77 to 552 ms, and 142 to 183 when calm. A time limit ended one run before its rebuild.

The last partition can now come later than it did. We believe that is because the first ones' requests share the cores with loading.
A drain of 0.8 GB wrote 3.2. We suspect that the fetched history takes each node over its budget, so that a trim snapshots all its copies in mid-move. Putting that trim off is the next thing to try.

[Bytes to disk](bytes-to-disk.md) are measured apart. Nothing above 5 GB a node has been.
