# In an outage, ioredis waited seconds for healthy partitions, and gave up transactions

**Found by** an independent tester of clients (a model).

**How it showed.** With 147 of 1,024 partitions down, its reads of the others took 3.3 s. A `multi()` failed with `EXECABORT` after 0.2 s of outage.

**Cause.** [It got `ASK` after a pause](ioredis-resent-out-of-order.md), and the connection paused once for each refused partition. After `ASK` it adds `ASKING` to a batch, whose success keeps it from trying a third time.

**Fix.** The pause is made once for each burst: those reads then took 57 ms (median) and 112 at most. A transaction gets the real error, after which it is resent whole. Version 5 still gave up a plain `pipeline()` after 0.2 s, until it [got `MOVED` instead](ask-crashed-ioredis.md). It then tried for 1.7 s, as at 70cda98.

**Test.** This fix and its tests gave way to [forwarding](../forwarding.md) in a6090809. The nearest now is `TestAConnectionWaitsOnceForAnOutage`.

**Cost.** None.
