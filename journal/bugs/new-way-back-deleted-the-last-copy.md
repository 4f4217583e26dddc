# A new way back deleted what the old one would have stopped at

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After a recovery or a restore, a new name with `--from snapshot` and no `--mirror` exited with 0, and had deleted 632 and 1,000 of 2,000 keys from Redis. They were the last copy of confirmed writes.

**Cause.** Those guards go by a way back's own places, and a new name has none. It was stopped only by a note that the old name had left, if that had run since a restore.

**Fix.** Before it replaces a way, a new one judges that way's places by the same rules.

**What remains.** A successor that is killed before a partition's snapshot has begun has no place there, so a loss before its next run is not judged.

**Test.** This fix and its tests gave way to [a way back that owns its Redis](../way-back-owns-its-redis.md) in 0571651b. The nearest now is `TestTheWayBackEndsWhenTheClusterTakesChangesBack`.

**Cost.** After a restore or a trim, one more pass over Redis, and `--mirror` if that has keys which the cluster lacks. A successor cannot start while a partition is down.
