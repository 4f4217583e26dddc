# On a cluster that was ever restored, a new way back sent Redis a snapshot of another moment

**Found by** an independent tester of the round's fixes (a model).

**How it showed.** Keys that were deleted just after the cutover stayed in Redis for good, and values from before the import were written there for a while.

**Cause.** The first fix for [foreign keys](way-back-deletes-foreign-keys.md) let a new name's rollback happen, and only left out the deletion. That is right only for a snapshot of exactly the name's start, and a node's may be older or newer.

**Fix.** Before it follows, the way back commits the start of each such partition that has no place in Redis. The cluster then owes it no rollback.

**Test.** This fix and its test gave way to [a way back that owns its Redis](../way-back-owns-its-redis.md) in 0571651b. The nearest now is `TestTheWayBackNeedsASealOrAnEmptyRedis`.

**Cost.** Three pipelined requests for each partition, once.
