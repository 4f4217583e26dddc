# A sum of `DBSIZE` over the nodes can count a partition twice, or not at all

**Found by** an independent tester of direct clients (a model). It stays, as a limit.

**How it shows.** Ask a partition's active, move the partition, and ask the new active: its keys are in both answers. While four nodes with 256 partitions were drained in turn, 38 of 664 sums were wrong.

**Why there is no fix.** The new active gets the same request from a client that asked the old one before the move, and from one that asked it afterwards. The first needs an answer without the partition, and the second one with it. Waiting changes neither.

**Tried.** Every node failed `DBSIZE` for a second after any move. No sum was then wrong in those drains, but 1,291 of 1,305 failed. That takes a count away from every direct client for a whole rebalance, and still leaves it wrong for one that is slower, or that retries one node. It was not kept. A gateway asks each partition once, and is exact.

**Test.** `e2e/known/dbsize_counts_twice.py` is expected to fail.
