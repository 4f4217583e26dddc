# A pruned failover log hid what two old disks had lost

**Found by** an independent tester of the core (a model).

**How it showed.** Two nodes of a set started on old disks and served. After 280 role changes and a trim, the third came back with 1,000 saved writes that they lacked. It was refilled, and wrote no orphan.

**Cause.** [The test for such a loss](old-disks-erased-the-current-one.md) was skipped if the two failover logs had no branch in common. But every branch begins with all that was saved before it, so the oldest one that is left can still prove a loss. `baton orphans --compare` had the same gap.

**Fix.** Both set the copy aside if the active's oldest branch cannot have begun with all its saved changes. The tester's script now finds all 1,000 in an `.unsure.orphan`.

**Test.** `TestSavedChangesAreSetAsideIfAPrunedLogBeginsBeforeThem`.

**Cost.** None. [One case stays](limit-two-old-disks.md#a-third-disk-that-comes-back-late), in which the logs prove nothing.
