# `baton drain` called a node drained while partitions waited for its copies

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Three of seven nodes lost power. A drain of one of them ended at once, though it held some of the last copies.

**Cause.** The tool counted copies by status, which left out the members that were down.

**Fix.** Status lists those as a partition's `absent`, and a drain waits for them too.

**Test.** `TestANodeThatAPartitionWaitsForIsNotDrained`.

**Cost.** Such a drain waits until the partitions are back, or until its timeout.
