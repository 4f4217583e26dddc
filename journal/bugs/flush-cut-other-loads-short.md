# One shard's error cut the others' loads short, after `--replace` had deleted the old keys

**Found by** an independent tester of the fixes to the import (a model).

**How it showed.** A Valkey cluster was flushed during the load. The import said that it had deleted nothing, and left 16,677 of 200,000 keys.

**Cause.** The first shard to meet the flush ended them all, though their snapshots were now the last copy.

**Fix.** An error ends the links, but no load: each shard loads what it has received. An error before the old keys are deleted prevents that.

The first fix held errors back until the loads ended, and only if there were old keys. Another tester (a model) found that an import into an empty cluster still dropped its snapshots.
Worse, a `SIGTERM` during the deletion hid the flush behind "run it again with --replace", and doing so deleted the last copy.
Now a stop that comes once the deletion has begun is an ordinary one: the import loads and catches up, and so meets the flush. An earlier stop gives that advice only if the last survey shows no flush.

**Test.** `TestImportLoadsEverySnapshotThatItHasThoughItsSourceIsFlushed`, `TestImportIntoAnEmptyClusterLoadsWhatItHasBeforeItFails` and `TestImportThatIsStoppedBeforeItsSnapshotTellsOfAFlush`.

**Cost.** A failing import ends only after its longest load. Once a live import deletes old keys, only `SIGKILL` cuts that short.
