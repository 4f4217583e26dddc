# On slow disks, contending transactions across partitions got `UNKNOWN`

**Found by** the checker's rule `P8 cause`, and by an independent tester of transactions (a model).

**How it showed.** With no fault and syncs of 60 ms, 69 of 384 transactions on the same two keys got `UNKNOWN`. With 120 ms, 90 of 96 did.

**Cause.** A gateway kept a sixteenth of its timeout for taking one back. That takes up to five saves, however long those are.

**Fix.** While a transaction waits, the gateway times its partitions with empty writes. It takes the transaction back five such times before the timeout, or at half of it, and does not send it again. The refusal comes when it did.

**Result.** In simulations with syncs of 15 to 195 ms and 8 to 128 clients, none of 126 runs had an `UNKNOWN`.

**Test.** `TestContendedTransactionsAreNotInDoubtIfSyncsTakeMuchOfTheTimeout`.

**Cost.** Fewer of such a burst commit: 6 in place of 9, at 120 ms. A partition for which transactions have waited a tenth of the timeout gets one empty write at a time from each worker.
Contending transactions that all succeed also lose over a third of their rate. An independent tester (a model) ran the fix, 515af65f, beside its parent on real processes: commits fell from 42.4 to 25.0 a second with syncs of 10 ms, and from 13.4 to 8.6 with 30 ms. Probably the empty writes keep a sync under way, which each step must wait for. That was not traced.

**What is left.** With syncs of 250 ms, 1 of 96 got `UNKNOWN`. The saves of a single transaction then take about the whole timeout.
