# The third disk drops the last writes that two old ones have lost (open)

**Found by** [a reading of a test that had been eased](tests-that-were-eased.md) (by a model).

**How it showed.** Two nodes of a set started on disks that lacked its last one or two writes. The third came back, cut those from its log, and wrote no orphan.

**Cause.** It set aside only what it knew to be saved. A disk learns that from the next record or, with [piles](../piles.md), the one after. The rest passed for the unsaved tail of any failover.

**A fix that is not taken yet** is [a patch](../patches/orphans-after-a-restart.patch). It has had no second reader, and no run on real processes. Its cost, below, falls on a plain power cut, and nobody has measured how often. Measure that, and choose.

An active that ran through the failure has every saved record, so what it lacks was never acknowledged. One that has only its disk's word for that tags its branch's id, as branches that mend do. A copy whose tail such a branch has replaced is not cut, but vetted, set aside and refilled. Only branches up to the first after the copy's own count, so a later restart does not turn a failover's tail into an orphan.

**Cost.** A power cut under load can leave orphans, and a refill, on a node that took no part in the restart and had a longer log. No server can avoid both. In one run, a write is saved and two disks are put back. In another, the power fails when only the third has synced it. All three disks are the same in both.

**What stays.** With `history-age` no branch is tagged. We first tagged them all, and `cluster` 8 failed: a plain power cut left an orphan, which kept deleted values past the age. That takes one fault, and the loss takes two bad disks. An active of an earlier release tags nothing either.

| Design | Why not |
|---|---|
| A row counts the log's last frame as synced | The last write would still be dropped. |
| Journal the saved point before each reply | That is a second round of syncs for every write. |
| Set aside every tail that is cut | Each failover under load would write orphans. |
| With `history-age`, delete such orphans at that age | Not built. It would keep the writes for a while, but no node deletes an orphan today. |

**The patch's tests.** `TestTheLastCurrentDiskSetsAsideWritesThatItDoesNotKnowToBeSaved` failed in all three cases, with two writes at seed 45. `TestAFailoverSetsNoUnsavedWriteAside` holds the other side.
