# A history file whose folder failed to sync was never trimmed

**Found by** an independent tester of the core (a model).

**How it showed.** With `ENOSPC` on the folder's syncs for 7 s, 9 to 12 files still had deleted values 30 s after a `FLUSHALL`, with `--history-age 10s`.

**Cause.** The file had its name by then, but the shelf never listed it, and each retry left another.

**Fix.** A segment that fails to commit is removed. Other files are written again under the same name.

**Test.** `TestASegmentWhoseFolderFailsToSyncIsRemoved`.

**Cost.** None.
