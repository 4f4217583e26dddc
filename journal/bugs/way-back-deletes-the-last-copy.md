# The way back deleted the last copy of some keys in Redis

**Found by** an independent tester of the round's fixes (a model).

**How it showed.** After `baton recover` had started partitions empty, it deleted their 965 keys in Redis. It also deleted another application's keys after a restore, once the one that it had noted was gone, and at any `--from snapshot` under a new name.

**Cause.** Any rollback was obeyed. The noted key had to exist still, and a later way back did not inherit it. One command was both the advice after a loss and the consent to delete.

**Fix.** It stops if a forced recovery came after the place that Redis has, and the history lacks that place. Having once seen a foreign key is enough, also for a successor. Consent is a flag of its own, `--mirror`. A restore was still obeyed, [until later](way-back-deleted-what-a-restore-hid.md).

A later tester found that a `FLUSHDB` in Baton deleted noted foreign keys too. Whoever sends that means Baton's keys, so it stops in the same way.
Another found that a noted key whose name is empty was left out of the ledger, so that all were forgotten.

**Test.** This fix and its tests gave way to [a way back that owns its Redis](../way-back-owns-its-redis.md) in 0571651b. The nearest now is `TestTheWayBackEndsWhenTheClusterTakesChangesBack`.

**Cost.** A status for each batch that has a rollback.
