# While partition 0 was down, no share of a name was taken over

**Found by** an independent tester of clients and connectors (a model).

**How it showed.** With partition 0's three nodes dead, a follower was killed. Half of the writes to the serving partitions reached nobody.

**Cause.** Only partition 0's active listed a name's processes.

**Fix.** The first partition that has enough live copies does. The map decides which, and `CHANGES.INFO` tells. If each process fell back by what it could reach, two that disagreed would depose each other without end.

A new process checks its name's options there too, so it can start meanwhile. With `From: Now`, a new name waits for every partition, since it must fix their starts.
A later tester found that a name which only restarted did too. That waits 2 s, if another partition of the same database shows that it is in use (`TestANameFromNowRestartsWhileAPartitionIsDown`).

**Test.** `TestAShareIsTakenOverWhilePartition0IsDown`.

**Cost.** The stand-in gives no list in its first second.
