# Checking the upgrade from 679f921

The tests of the upgrade had one node's folder, and cut the power only while its block files were labelled. They left out the journal's rewrite, a full disk, a second node,
and writes that were in doubt at a crash. And they compared the stream's lines as Go structs that both sides had been parsed into by today's code.

## What the answers are compared with

| Option | Outcome |
|---|---|
| Build 679f921 in CI | Needs the git history, which a release archive lacks. Not built. |
| A model of the commands | Says what we think the old release answered. Not built. |
| Let the old release write down its own answers beside its folders | Chosen. One package, `testing/upgrade`, serves the benchmark, which runs both programs, and the tests, which start from an archive of 280 KB. |

Three copies hide a broken upgrade: a node that loses a file is refilled, and every answer is right. So each check also fails if a node reports any damage.

Real processes are killed after a random time that grows by a tenth with each try, so the kills fall all through the start, however slow the machine is. With 1,024 partitions,
57 of 141 kills came while block files were being copied. The simulated host adds power cuts and disks that are too full: 300 seeds of 18 interruptions each, of which 364 ran out of room.
Neither found a fault in the upgrade itself.

## What was wrong

- **Empty patches became `null`.** After changes began to travel packed, `baton follow --json` printed `"value":null` for an `LPOP`, where 679f921 has `[]`. The first comparison with the old release's own
  lines found it. Running both programs against one cluster found its relative, the empty patch that stands in for a `touch-fields`.
- **The old `baton backup` succeeded against new nodes,** and knows only database 0. A nightly job that nobody upgraded would have left out the other databases without a word. The request now names its format.
  Nodes refuse one that names none, but only once it would lack something, since until then a backup is better than an error.
- **The way back could be lost.** The new `baton backup` works against old nodes, and writes format 2. Someone who installed the new program first would have had a backup that 679f921 cannot restore. The changelog now says which program to use.

679f921's own end-to-end tests were also run against today's nodes: those of its Go package, `baton follow`, the three examples, the recipes, logs and security. What failed was expected:
`SUBSCRIBE` now works, there are more metrics, the peer protocol and the backup's format have changed, and a second restore is refused as the changelog says.

## A wrong measurement

The benchmark first sampled the folder's size every 20 ms, and reported that the upgrade needed 50 MB. It had missed the journal's copy of 268 MB, which is allocated and renamed in less time than that when the journal is nearly empty.
It now reports the largest file, and the simulated test gives each node just that much room.

## The figures from format 1

| With 2 GB of values on each of three nodes | |
|---|--:|
| From SIGTERM until all partitions serve again | 13 and 20 s |
| The same for a restart with no upgrade | 8 and 10 s |
| A node's folder, which grew by under 10 MB | 2,390 MB |
| Free room that it needs: the size of its largest file, here the journal | 268 MB |

Those are two runs of [`go run ./benchmarks upgrade`](../docs/benchmarking.md), with all three nodes on one disk of an overloaded machine. The upgrade's own part is the time to read and write the folder, history included, so scale it by your folder and your disk.
