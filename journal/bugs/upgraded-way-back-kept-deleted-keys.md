# A way back that was upgraded in a restore left deleted keys in Redis

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** 70cda98 began a way back, whose first run on this release came after a restore. It exited with 0, and all 100 keys that applications had deleted stayed in Redis, even with `--mirror`.

**Cause.** A partition with no place and no marker counted as one that Redis had never had, so its snapshot was laid over the keys there. But 70cda98 wrote no places.

**Fix.** The ledger notes that a way was inherited, and such a way has had every partition that has no place. Nor do its later runs pass over the restore, as a new name's do.

**Test.** This fix and its test gave way to [a way back that owns its Redis](../way-back-owns-its-redis.md) in 0571651b. The nearest now is `TestTheWayBackNeedsASealOrAnEmptyRedis`.

**Cost.** That run needs `--mirror`, since no search has ruled out foreign keys.
