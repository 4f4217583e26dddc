# A way back that both sides had lost left Redis empty

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A backup from before the way back began was restored, and Redis had restarted empty. The usual command exited with 0, and Redis had none of 1,000 keys. 70cda98 refilled it.

**Cause.** Neither side knew the name, so it was a new one, and [those are spared the snapshot](way-back-needless-snapshot.md) of a restored cluster.

**Fix.** On a restored or recovered cluster, a new name that starts from now refuses a Redis that lacks a key.
The first fix sent the snapshot instead, over the keys that Redis had. Another tester (a model) found that keys which were deleted before that snapshot stayed in Redis, so it was undone.

A Redis that had all the keys, with old values, was [a bug of its own](way-back-trusted-old-values.md).

**Test.** This fix and its tests gave way to [a way back that owns its Redis](../way-back-owns-its-redis.md) in 0571651b. The nearest now is `TestTheWayBackNeedsASealOrAnEmptyRedis`.

**Cost.** On a restored or recovered cluster, a named way back into a Redis that lacks keys must empty it, and start from a snapshot.
