# An import fell ever further behind on slow disks

**Found by** repeating `TestImportFollowsWhatBatonCannotRun` with slow syncs.

**How it showed.** In a build that adds 12 ms to each sync, an import of the tests' load of 16,000 writes a second was 22 s behind after 30 s. That test timed out in 2 runs of 2.

**Cause.** Copies fall due at many offsets of the stream. At each, the import waited for the commands before it, and then for the copies: 943 times in 55 batches.

**Fix.** A copy that takes one command joins the batch, and such a command now carries up to 50,000 items or 1 MiB. If it is refused, it is read again and waited for. The same import stays within 0.4 s, and the test passed 10 runs of 10.

**Test.** `TestCopiesThatFallDueInOneBatchShareItsWait`, `TestACopyThatIsRefusedInABatchIsReadAgain`.

**Cost.** Between a refusal and the next copy, a key may have its old value with later edits. Larger copies are still waited for one by one.
