# A full disk seemed to have room just after its snapshots

**Found by** `TestWritesWaitForASlowTrimOfDisksThatFillAtOnce`, when other changes shifted its schedule.

**How it showed.** Writes that should have waited for a trim ran, on disks that were past their limit. Their answers were right.

**Cause.** The limit is the journal's size plus a reserve for snapshots. Once those were written the reserve fell, but the free space was still the figure from before them, until the next measurement.

**Fix.** On a full disk, the free space is lowered before the reserve is.

**Test.** That one, with the lock checks on. It failed on 2 of 16 seeds, and on none of those afterwards.

**A second cause.** Seed 31 still let a write through, as did 2 of 140 later ones, with all disks rightly full. A new active took commands as soon as it had opened its epoch, but learnt of its members' shortages and its database's limit only at its first tick.
It is now told first (`TestANewActiveKnowsOfAFullDiskBeforeItsFirstTick`).

## A journal filled between two ticks

**Found by** `TestHeldHistoryLeavesRoomForDeletesAndForgetting`, once, on a machine that logged 1 GB a second. Deletes waited, since renames had taken their part of the journal.

**Cause.** An active learnt its node's shortage at a tick, which can be 100 ms away, and a quarter of the journal lasted 30. My first guess was a stale figure for the free space; logging each checkpoint ruled that out.

**Fix.** Once half of the journal is used, a write asks for the present shortage, and waits for the tick if that is worse. A replica's shortage still comes by heartbeat, so with the default journal the margin there is 64 MiB for about 100 ms.

**Test.** `TestAJournalThatFillsBetweenTwoTicksKeepsItsLastRoom` has larger values. It failed 1 run of 4, and 0 of 36 afterwards.
