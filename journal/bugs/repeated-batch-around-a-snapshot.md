# One repeated batch around a snapshot corrupted a sink

**Found by** an independent tester of streams and sinks (a model).

**How it showed.** A program stored a batch, died before its `ack`, and was sent the batch again. It dropped repeats as the manual says, and ended with 39,379 elements in a list of 30,000.

**Cause.** A snapshot's lines have no sequence of their own. The patches that extend a large list were applied twice, and a repeated `snapshot-end` set the highest sequence back, which let the changes behind it in again.

**Fix.** The sender makes every batch harmless to repeat (`cli/follow/repeats.go`). Unless a batch starts a partition afresh, it has only one kind of line for it. If a batch that continues a list took more than one try, the list is sent again from its `put`.

**Ruled out.** Numbering the lines would leave every existing sink wrong until it learned a new rule. Changing a retry's content fails with an endpoint that goes by `Idempotency-Key`. Starting the snapshot again might never end with a sink that often fails.

**Test.** `TestRepeatedBatchesLeaveASnapshotRight`, and `TestASinkThatFollowsTheManualEndsEqualToTheCluster`, which drives real followers through lost answers, kills, trims, restores and a recovery.

**Cost.** `baton follow` keeps the lines of the list that a snapshot is giving, and sends up to two more batches for each snapshot. Not measured.
