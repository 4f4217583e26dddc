# A named way back that started in an outage took itself for a new one

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After a power cut, the way back started before the last node. It accepted a Redis that had come back empty, and exited with 0. At an upgrade it left the old markers unread, and pushed elements twice.

**Cause.** It looked for its name in a status, which lists only the names in partitions that serve.

**Fix.** If the status lacks the name, it waits until every partition that it follows serves.

**Test.** This fix and its test gave way to [a way back that owns its Redis](../way-back-owns-its-redis.md) in 0571651b. The nearest now is `TestTheWayBackNeedsASealOrAnEmptyRedis`.

**Cost.** A new name does not start while one of its partitions is down.
