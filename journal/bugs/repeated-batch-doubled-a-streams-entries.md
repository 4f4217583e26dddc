# A repeated batch doubled a Redis stream's entries

**Found by** an independent tester of the clients and connectors (a model).

**How it showed.** A sink stored a batch from the middle of a snapshot and answered 503. It ended with 24,018 entries of 20,000.

**Cause.** After a repeat only lists were sent again from their `put`, though a Redis stream's patches add too. Those of the other types set things.

**Fix.** Both types are sent again. The next tester (a model) found that one more repeat then made a batch of the whole key, which a sink refused for its size. Now twelve tries in parts come first. That tester's sink fails every fifteenth request, and so still never gets its key (`TestKnownIssueASinkThatKeepsFailingGetsAListAsOneBatch`). We kept the fix, since that stops loudly and the old bug was silent.

**Test.** `TestRepeatedBatchesLeaveASnapshotRight/stream`, `TestAListIsResentInPartsToASinkThatFailsNowAndThen`.

**Cost.** During a snapshot, a follower keeps the lines of each partition's current Redis stream in memory.
