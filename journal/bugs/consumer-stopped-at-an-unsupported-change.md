# A consumer stopped for good with `UNSUPPORTED`

**Found by** a reading of the journal (by a model), an independent tester of streams and sinks (a model), and an independent tester who followed up leads (a model).

**How it showed.** On default options, a huge `ZREMRANGEBYRANK`, or one transaction that appended to 40 strings of 1 MiB, ended every run. Starting from a snapshot did not help. Nor was the error always true: it came for a 1 KB bitmap whose `put` was 60 KB back, and while the node was still fetching the history that had it.

**Cause.** There was no way past a change that has no substitute, and the node served its last snapshot, from before that change. The search for a string looked 1,024 records back, and then forwards from the oldest. It took history that had yet to come for gone.

**Fix.** The search goes back in doubling steps, and a stream waits while its copy fetches history. As a last resort, opening the stream again gives a rollback with the reason `unsupported`, and the node takes a snapshot from after the change. The Go package also doubles its patience with a node whose batches take longer than 5 s, as one transaction's search can.

**What remains.** A consumer that takes a whole bitmap for each bit can be slower than the writers. It falls behind like any slow consumer, and gets a snapshot once its place is trimmed.
No server can avoid that. Promise P2 gives a consumer every change, and without `overwrite` the only op that can carry one is a `put` of the whole string. Leaving out the puts that a later one replaces would make gaps in the stream.
Sending a `touch` in their place, as is done inside one transaction, would give positions at which the sink holds a state that never was. `e2e/known/whole_bitmap_for_each_bit.py` shows the size.

**Test.** `TestASnapshotPassesOverAChangeThatHasNoSubstitute` (which used to require the error), `TestAStringIsRecalledFromItsPutWithoutTheHistoryBeforeThat`, `TestAStringIsNotForgottenWhileItsHistoryIsFetched`, `TestABatchThatTakesLongerThanASilenceArrivesInTheEnd`.

**Cost.** A snapshot of the partition for each such change. Not measured.
