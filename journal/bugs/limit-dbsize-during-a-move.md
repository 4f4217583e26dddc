# A sum of `DBSIZE` over the nodes can count a partition twice, or not at all

**Found by** an independent tester of direct clients (a model). It stays, as a limit.

**How it shows.** Ask a partition's active, move the partition, and ask the new active: its keys are in both answers. While four nodes with 256 partitions were drained in turn, 38 of 664 sums were wrong.

**Why there is no fix.** The new active gets the same request from a client that asked the old one before the move, and from one that asked it afterwards. The first needs an answer without the partition, and the second one with it. Waiting changes neither.

**Tried.** Every node failed `DBSIZE` for a second after any move. No sum was then wrong in those drains, but 1,291 of 1,305 failed. That takes a count away from every direct client for a whole rebalance, and still leaves it wrong for one that is slower, or that retries one node. It was not kept. A gateway asks each partition once, and is exact.

**It is more common than with Valkey.** There a failover keeps every sum right, since a shard moves whole, a replica counts its keys too, and a restarted node takes nothing back. Only migrating slots make one wrong.
Here a node has actives and replicas of different partitions, so every restart is a migration. A map fetched meanwhile lacks that node, and gave 204 for 300 keys. That lasts until the client fetches another, as it does at its first `MOVED`.
The other nodes cannot make up for it, since they get the same request from a client whose map has the node. One node could answer for the whole cluster and the rest give 0, but whoever asks a node for its own keys would be misled, and a sum would be all or nothing when that node changed.

**Test.** `e2e/known/dbsize_counts_twice.py` and `dbsize_after_a_restart.py` are expected to fail.
