# A snapshot kept old values without limit

**Found by** an independent tester of large data (a model). A backup gave `OOM` to over two million updates that added nothing, on a node that was 75% full. Deletes beside a backup took a node of 3 GiB to 5,990 MiB. Nodes' own snapshots did the same.

**Cause.** A snapshot keeps the old value of each key that changes before its walk comes to it. It went at the scheduler's pace whatever it kept, and freed only what the walk met.

**Fix** (`replica/partition/pinned.go`, `storage/store/pinned.go`). Both bounds are shares of the node's room, so that no number of snapshots uses it up.

- One that may be keeping a quarter as much as the room takes no more rests. It spends half its work on giving out the old values, ahead of the walk.
- Once they have taken twice the room that is left, and 2 MiB, the partition's writes wait. A replica asks for that with the `Backlog` message, which v0.5.0 heeds too. A refill's snapshot, and a pending copy's, give way instead. A layer that is still reading its old files becomes a whole snapshot.
- A database's own limit counts as room in the same way.
- A snapshot lets go of a large collection or a flushed table piece by piece, takes about 1 MiB from the table at once, and keeps nothing for keys that its layer leaves out.

**What was not enough.**

| | |
|---|---|
| Holding writes for the walk alone | In the store's test, 888 writes to 10,000 keys ran in the snapshot's first half. The test asks for 2,000. |
| Keeping a large collection until all of it is out | With one hash at 84% of three nodes of 1 GiB, writes stood for 1.8 s, and 211 got `UNKNOWN`. |

With that hash, 4 million overwrites and a backup, v0.5.0 gave 196,651 `OOM`s. The fix gave no error, and its slowest pipeline took 0.42 s against 0.38 (one run each). The deletes now take the node of 3 GiB to 3,524 MiB.

**Tests.** `TestASnapshotsOldValuesStayWithinANodesRoom`, and those in `storage/store/pinned_test.go`.

**Cost.** Near its limit, a partition's writes go at about half the speed of its snapshot's disk, counting the old values' bytes. A hurried snapshot is felt by other clients, and takes a byte or two of the Go heap for each key.

**A regression.** An independent tester (a model) backed up one list of 1.4 GiB at 99% of its limit, under `LPUSH` and `RPOP`. The popped elements are the last that a snapshot gives out, so waiting freed nothing. Writes stood for 2 s, and 15 got `UNKNOWN`. They now wait at most 300 ms at a stretch, unless the node is 32 MiB past its limit. `TestWritesDoNotWaitForASnapshotThatFreesNothing` got `UNKNOWN` without that.

**Still open.** Such pushes then get `OOM` at the limit, as in v0.5.0, until the snapshot has given the list out (`TestKnownIssueASnapshotOfALongQueueKeepsWhatIsPopped`). By a reading, so do writes to the top of a large sorted set, and to fields' deadlines, which must come last. A standby applies a whole mark at once, and can hold back only the next.

To give a list from both ends would put splices into a snapshot's middle, which released readers have never met. To keep its far end in a second file until its turn would need no format. Neither has been built.
