# After a flush was undone, a way back with a position file left Redis half empty

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** It was killed while it repeated a `FLUSHALL`, which `restore --at` then undid. Its position was exactly at the restored sequence, so it carried on with 139,917 of 200,000 keys.

**Cause.** A sink may be ahead of its stored position, and only a name was told of a restore.

**Fix.** The consumer package rolls back any stored position that has not heard of a restore, so the way back gets a snapshot. The way back also stops if its [ledger](../way-back-ledger.md) has a place that is not in the history.

**Test.** This fix and its test gave way to [a way back that owns its Redis](../way-back-owns-its-redis.md) in 0571651b. The nearest now is `TestTheWayBackEndsWhenTheClusterTakesChangesBack`.

**Cost.** A snapshot after each restore, which may be needless.
