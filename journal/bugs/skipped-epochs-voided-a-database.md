# Skipping epochs erased a database that a recovery should have kept

**Found by** an independent tester (a model), in [the fix for a forgotten line](line-from-two-lines-behind.md). It was in no release.

**How it showed.** A cluster was recovered by a map that had had one recovery and had missed two more. A database that was first used after that map was empty afterwards, though its copies were on nodes that were up.

**Cause.** The skip raised every unused database's `GivenUp`, also one that an earlier line had set. That voided the later copies before this line had compared them.

**Fix.** It is raised only once this line's own recovery has given the database up.

**Test.** `TestSkippingEpochsGivesUpNoDatabaseBeforeTheOperatorHas`.

**Cost.** None.
