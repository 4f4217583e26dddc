# `EXEC` got null for a change from before its `WATCH`

**Found by** an independent tester of the gateway (a model).

**How it showed.** A client saw one key of an `MSET` across partitions, and only then watched another. Its `EXEC` got null, though nobody wrote again. With a value of 2 MiB in the `MSET`, that happened in 25 of 30 rounds.

**Cause.** The home had committed, and the other key was still on loan. `WATCH` did not wait for the loan, so its return counted as a later change.

**Fix.** `WATCH` waits for a lent key, as a read does. It then happened in none of 30.

**Test.** `TestAWatchCountsNoChangeThatItsClientHasSeen` got null before, through a gateway and on a node.

**Cost.** A `WATCH` of a lent key takes as long as the read behind it used to, and fails if that loan's home stays out.
