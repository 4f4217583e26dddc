# An interrupted backup said that it had been removed, and stayed

**Found by** an independent tester of backups and archives (a model).

**How it showed.** With a store 20 ms away, over 500 of about 770 snapshots were left.

**Cause.** They were deleted one at a time for 5 s, and errors were ignored.

**Fix.** Every name that was put is deleted, 32 at a time, for as long as that makes progress. The command says if any are left.

**Test.** `TestAFailedBackupLeavesASlowBucketEmptyOrSaysSo`.

**Cost.** An interrupted backup can take longer to exit.
