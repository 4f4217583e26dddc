# While partition 0 was down, no share of a name was taken over

**Found by** an independent tester of clients and connectors (a model).

**How it showed.** With partition 0's three nodes dead, a follower was killed. Half of the writes to the serving partitions reached nobody.

**Cause.** Only partition 0's active listed a name's processes.

**Fix.** The first partition that has enough live copies does. The map decides which, and `CHANGES.INFO` tells. If each process fell back by what it could reach, two that disagreed would depose each other without end.

**What remains.** A new process checks its options with the first partition that it follows, so it cannot start while that is down. With `From: Now` it needs them all.

**Test.** `TestAShareIsTakenOverWhilePartition0IsDown`.

**Cost.** The stand-in gives no list in its first second.
