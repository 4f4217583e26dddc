# One shard's error cut the others' loads short, after `--replace` had deleted the old keys

**Found by** an independent tester of the fixes to the import (a model).

**How it showed.** A Valkey cluster was flushed during the load. The import said that it had deleted nothing, and left 16,677 of 200,000 keys.

**Cause.** The first shard to meet the flush ended them all, though their snapshots were now the last copy.

**Fix.** Once the old keys are being deleted, an error waits until every shard has loaded its snapshot or failed. An error before that prevents the deletion.

**Test.** `TestImportLoadsEverySnapshotOnceItHasDeletedTheOldKeys`.

**Cost.** Such an import ends only after its longest load.
