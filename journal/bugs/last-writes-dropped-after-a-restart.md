# The third disk dropped the last writes that two old ones had lost

**Found by** [a reading of a test that had been eased](tests-that-were-eased.md) (by a model).

**How it showed.** Two nodes of a set started on disks that lacked its last one or two writes. The third came back, cut those from its log, and wrote no orphan.

**Cause.** It set aside only what it knew to be saved. A disk learns that from the next record or, with [piles](../piles.md), the one after. The rest passed for the unsaved tail of any failover.

No server can tell the two apart. In one run, a write is saved and two disks are put back. In another, the power fails when only the third has synced it. All three disks are the same in both. So whatever keeps the write also happens at a plain power cut, and must be cheap and quiet.

**Fix.** An active that ran through the failure has every saved record, so what it lacks was never acknowledged. One that has only its disk's word for that tags its branch's id. A copy whose last changes such a branch has replaced first writes just those records to a file, its **tail**, and is then cut as before. Only branches up to the first after the copy's own count, so a later restart makes no tail of an earlier failover.

Only `baton orphans --tails` prints a tail, so nobody replays it by mistake. At first it raised no warning, and a node kept eight. [Both have changed](tails-went-unnoticed.md). With `history-age` a tail goes when its first record is due, as history does: the write's own value may have been deleted since, so no server can keep it longer and meet that limit.

## What a plain power cut costs

Every node was killed under 50,000 to 80,000 `SET`s a second, with 64 partitions of 1 MB, three copies, and four cores in all. The page cache survives a kill, so a real cut may leave logs further apart.

| | [Whole orphans](../patches/orphans-after-a-restart.patch) | **Tails** |
|---|---|---|
| Cuts that left files, if three or five nodes start together | 0 of 28 | 0 of 20 |
| If one of five starts 2 to 6 s late | 4 of 16 | 4 of 16 |
| Files from such a cut | 4 to 11 | 1 to 8 |
| Each file | The whole copy | 4 KiB |
| Each such copy | Is refilled | Is cut, and fetches the records that it lacks |
| Status | Warns of changes that were given up, until the files are moved | Says nothing |
| Settled after the late start | 0.4 to 1.2 s | 0.3 to 1.0 s |
| With `history-age` | The writes are dropped | They are kept for up to three quarters of it |

| Other design | Why not |
|---|---|
| A row counts the log's last frame as synced | The last write would still be dropped. |
| Journal the saved point before each reply | That is a second round of syncs for every write. |
| Set aside every tail that is cut | Each failover under load would wait for files. |
| The copy puts off a `Start` | The active counts its link's acknowledgements from then on. A `Fill` can be put off, and earlier releases know it. |

The second reading of the patch also found these:

- Its tag took 16 of an id's 32 random bits. Two starts from one old disk would then share an id once in 65,536, and a consumer would miss its rollback. The tag now takes 8.
- A copy was vetted once for each branch. Now that a vetted log lives on, it is vetted again after each cut.

**What stays.** An active of an earlier release tags nothing, and a copy of one writes no tail.

**Tests.** `TestTheLastCurrentDiskSetsAsideWritesThatItDoesNotKnowToBeSaved` fails without the fix. The rest of `simulation/tails_test.go` holds the other side.
