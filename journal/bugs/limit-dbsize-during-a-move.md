# A sum of `DBSIZE` over the nodes can count a partition twice, or not at all

**Found by** an independent tester of direct clients (a model). It stays, as a limit.

**How it shows.** Ask a partition's active, move the partition, and ask the new active: its keys are in both answers. A client that asked back to back did not meet it in 41,000 sums.

**Why there is no fix.** The new active gets the same request from a client that asked the old one before the move, and from one that asked it afterwards. The first needs an answer without the partition, and the second one with it. Waiting changes neither.
Failing for a while after each move would only narrow it to slower clients, or to those that retry one node, and would fail most sums during a rebalance. A gateway asks each partition once, and is exact.

**Test.** `e2e/known/dbsize_counts_twice.py` is expected to fail.
