# Partitions that were down stopped all other healing

**Found by** an independent tester who followed up leads (a model).

**How it showed.** Three of seven nodes were killed. Nearly half of the 1,024 partitions stayed on two copies for good.

**Cause.** Partitions that had lost every member kept their pending copies, and those counted against each node's quota of fills.

**Fix.** A pending copy counts only if its active is live.

**Test.** `TestPartitionsThatAreDownHoldUpNoOtherFill`.

**Cost.** None.
