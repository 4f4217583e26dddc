# A bare `MGET` saw half a transaction

**Found by** an independent tester who followed up leads (a model).

**How it showed.** With no fault, 2,220 of 4,352 `MGET`s saw half a transfer, and 64 of 500 pairs of `MSET`s left one key from each.

**Cause.** By design, a gateway ran these commands, and `DEL`, `UNLINK`, `EXISTS` and `TOUCH`, as one request for each slot.

**Fix.** They run as transactions across partitions, and [the reads log nothing](reads-across-partitions-filled-disks.md). Past a transaction's limits they run as before.

**Still open in a long pipeline.** Transactions that share a partition run one at a time. With no exception, 4,000 pipelined pairs of `INCR` and `MGET` took 5,098 round trips where 200 are allowed, which brings [repeated pipelines](slow-pipeline-is-repeated.md) back. So there they are still split (`TestKnownIssueABareCommandInALongPipelineIsNotAtomic`). Sending a run of them as one transaction might mend that, and was not tried.

**Test.** `TestRandomHistoriesOfTransactionsWithSweepsFlushesAndShortLives`, `TestABareCommandPastATransactionsLimitsStillRuns`. The checker holds them to `P10 whole` and `P10 serial`.

**Cost.** One run of `valkey-benchmark` each, with three nodes, 1,024 partitions, a gateway and the load on four shared cores. The on-sale was not measured.

| Commands a second | 50838410 | Now |
|---|--:|--:|
| `MGET` of 3 random keys, 1 connection | 3,226 | 1,837 |
| The same, 50 connections | 43,388 | 20,772 |
| `MGET` of 20, 50 connections | 22,523 | 4,873 |
| `MSET` of 3, 1 connection | 476 | 241 |
| The same, 50 connections | 19,808 | 5,435 |
| `DEL` of the same 3 keys, 50 connections | 26,316 | 375 |
| `MGET` of 5 counters that get 9,400 `INCR`s a second, 20 connections | not measured | 462 |
