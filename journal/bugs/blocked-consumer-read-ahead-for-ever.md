# A consumer whose sink was blocked read its backlog into memory

**Found by** an independent tester of the clients (a model).

**How it showed.** With `--idle-timeout 1s` on the nodes, `baton follow` with a blocked output grew from 91 to 420 MiB in 20 s. A gateway grew likewise for a `CHANGES.CONSUME` client that paused.

**Cause.** Each connection counted its own two batches. The node closed it as idle, and the next one began from none.

**Fix.** The batches that wait for `Poll` are counted for the node, and outlast the connection.

**Test.** `TestANewConnectionReadsNoFurtherAheadOfABlockedCaller`.

**Cost.** None.
