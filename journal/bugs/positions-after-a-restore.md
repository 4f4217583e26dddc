# After a restore, a consumer with its own positions missed its rollback, or could not carry it out

**Found by** an independent tester of streams and sinks (a model).

**How it showed.** `baton follow` died with the cluster, just after it had printed a change and before it saved its position. The restore gave that change up, and no rollback came. Another consumer had begun with a snapshot from after the backup, and was told to undo changes that it had never had.

**Cause.** A stored position is only a lower bound of what the sink holds, but the node rolled back only if the position itself was lost. And a position did not remember the snapshot under it.

**Fix.** `CHANGES.OPEN` names the last loss. A consumer that resumes from before it is rolled back to its position once, and the position remembers having been told. It also remembers its snapshot, and a rollback below that brings another. A position that an earlier release stored has no snapshot in it, so it is protected from its next one on.

**Test.** `TestALossIsToldOnceToAPositionThatSurvivedIt`, `TestARollbackBelowTheSinksSnapshotBringsAnother`, `TestASinkThatFollowsTheManualEndsEqualToTheCluster`.

**Cost.** A position's text may have two more parts. With `Resync`, a consumer that was exactly at the restored point gets a snapshot.
