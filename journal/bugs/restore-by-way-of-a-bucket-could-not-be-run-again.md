# A `restore --from` with `--into` a bucket could not be run again

**Found by** an independent tester of backups and archives (a model).

**How it showed.** The first run said to run it again. The second said that the path was not empty.

**Cause.** The URL was read as a folder, and a killed run's objects counted as another backup's.

**Fix.** The manifest is read through the store. A claim names its source and moment, so a run knows the leftovers of an earlier one.

**Test.** `TestARestoreByWayOfABucketCanBeRunAgain`.

**Cost.** A killed run's objects stay in that path, since it may only be slow.
