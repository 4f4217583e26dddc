# A position outlived the partition that its sink had dropped

**Found by** a reading of the journal (by a model).

**How it showed.** A sink was told `trimmed`, dropped the partition and died before it stored `Resume`. The partition moved to a copy with more history, where the old position was good, and the sink ended with 0 of 100 keys.

**Cause.** One event both voided the position and told the sink to drop its keys, so safety rested on the order in which the caller did the two.

**Fix.** An event with no changes voids the position one `Poll` earlier. `baton follow` also lowers its position file before it prints a rollback, since a later restore could make the old position good again.

**Test.** `TestAPositionIsVoidedOnePollBeforeItsPartitionIsDropped`, `TestARollbackIsSavedBeforeItIsPrinted`.

**Cost.** One more `Poll` before a snapshot.
