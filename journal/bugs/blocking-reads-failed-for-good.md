# After one timeout, blocking reads of a Redis stream kept failing

**Found by** an independent tester of the gateway (a model).

**How it showed.** A `GET` timed out in an outage. Afterwards `XREADGROUP BLOCK` got `UNAVAILABLE` from a healthy cluster, for all 17 s that were tried.

**Cause.** Such a read starts only once its queue has had an answer, and an empty queue [sends a `PING`](late-for-ever.md) for that when it is woken. A lost sending or a refusal emptied it without waking it.

**Fix.** Whatever removes the last request of a queue that has timed out wakes it.

**Test.** `TestABlockingReadStartsOnceAPartitionThatTimedOutIsBack`.

**Cost.** None.
