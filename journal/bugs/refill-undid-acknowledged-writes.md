# A refill in a slow epoch undid writes that were then acknowledged

**Found by** an independent tester of storage (a model).

**How it showed.** Of five busy nodes one was killed, and another's disk stalled for 2 s while spares were filled. Acknowledged keys were missing, `INCR` and `LPOP` repeated, and nodes panicked at a record that they could not apply, also at each start.

**Cause.** To give a refill only saved keys, an active whose epoch had not opened took its keys back to the saved point. That also undid the commands that it had run after its branch record. It served once the branch record was saved, so the next write ran on old keys, and moved `applied` past the undone records.

**Fix.** The rollback is gone. `applied` has one setter, which checks each move, and every command checks that its keys hold all of the log's changes.

Deleting the rollback was not enough. An active with no snapshot file then refilled a new copy with nothing, again and again, and a partition that was short of copies did not heal. It now sends its log in that case.

A wrong guess: that `applied` equals the log's end whenever a command runs. Consumers' records and others that change no key are logged without moving it, so the check goes by the last record with a change.

**Tests.** `TestARefillInALateEpochUndoesNoWrite`, `TestASpareHealsAnActiveThatHasNoSnapshotToSend`.

**Cost.** At first a refill in a late epoch took the snapshot file and the log, which [was a bug too](refill-replayed-the-whole-log.md).
