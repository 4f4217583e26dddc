# Two readers on one connection dismissed each other for ever

**Found by** an independent tester of streams and sinks (a model).

**How it showed.** Two cursors of one name took turns on one connection to a gateway: 5,544 rejoins in 20 s, and no change.

**Cause.** Every join dismissed the name's member that the connection had last used, and a rejoin's batch has no changes.

**Fix.** Only a join with the cursor 0 does.

**Test.** `TestTwoReadersCanShareAConnection`.

**Cost.** None.
