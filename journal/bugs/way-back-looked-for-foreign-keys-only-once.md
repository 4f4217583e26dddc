# The way back looked for keys that Baton never had only at its first start

**Found by** the author of that search, as a limit, and an independent tester of the operator's tools (both models).

**How it showed.** A way back was carried over the upgrade from 70cda98. After a restore it deleted all 100 keys of another application, and exited with 0. The same went for keys that 3 s of search had not reached, or that came later.

**Cause.** A search that had been cut short, or never made, counted as one that had found nothing.

**Fix.** See [the ledger](../way-back-ledger.md#what-a-snapshot-may-delete). Every run searches, also in the background, and a partition is not erased until it has been searched whole.
A partition in which Redis has exactly the cluster's changes is searched once more just before it is erased. There, any key that the cluster lacks is foreign.

**Test.** This fix and its tests gave way to [a way back that owns its Redis](../way-back-owns-its-redis.md) in 0571651b. The nearest now is `TestTheWayBackEndsOnceRedisIsNotItsOwn`.

A key from just before a restore or a trim that leaves the sides unequal was [a bug of its own](way-back-deleted-what-a-restore-hid.md).

**Cost.** A running way back reads up to 1,000 keys' names a second on both sides, and up to 100,000 during its first search. A snapshot before that has ended needs `--mirror`. The last search is one more pass over Redis, which was not measured.
