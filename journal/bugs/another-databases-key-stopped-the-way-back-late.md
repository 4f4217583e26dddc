# A foreign key in another database stopped the way back with Redis partly erased

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A foreign key had been noted in database 5. After a restore, the way back erased up to 16,789 of 50,000 keys in database 0, and only then stopped.

**Cause.** The search that comes before the first erasure passed over a database with such a key, and left it to that partition's own rollback.

**Fix.** That search also stops at any partition that is cut off and has a foreign key, or has yet to be searched.

**Test.** This fix and its test gave way to [a way back that owns its Redis](../way-back-owns-its-redis.md) in 0571651b. The nearest now is `TestTheWayBackNeedsASealOrAnEmptyRedis`.

**Cost.** None.
