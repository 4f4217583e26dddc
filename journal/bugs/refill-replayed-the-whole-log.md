# A partition that was short of copies was refilled from its whole log

**Found by** an independent tester of the core (a model), in [the first fix of the refill that undid writes](refill-undid-acknowledged-writes.md). No release had it.

**How it showed.** Two nodes of five froze. The spares replayed keys that had long been deleted, and reached up to five times their memory limit. With one bad byte in the active's history, the partition did not heal at all.

**Cause.** An active gave no snapshot, to a refill or for its own file, while its keys held records that it could not save. That is the usual state of a partition that is short of copies.

**Fix.** Such a snapshot is taken at the saved point. The active undoes its tail, starts the snapshot and makes the tail's changes again, all in one turn on the keys. Unlike the old rollback, that leaves no state for anything else to see. Every refill from memory goes this way, so it no longer waits for a sync.

**Test.** `TestAnActiveThatCannotSaveItsTailGivesSnapshotsWithoutIt`.

**Cost.** The unsaved writes are applied once more for each refill.
