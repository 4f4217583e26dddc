# Importing an older file emptied Redis through the way back

**Found by** the author of [the fix for a newer file](second-cutover-from-a-file.md), as a limit (a model).

**How it showed.** A file from before the cutover was imported with `--replace` while the way back ran. The import exited with 0, and Redis lost every key that the file lacked.

**Cause.** To a way back, the import's deletions were like an application's.

**Fix.** The import deletes each key in a transaction that first gives it a deadline in the year 9876. A way back that meets such a deadline stops before it applies the batch, unless it has `--mirror`.
It notes that in the ledger, so a later run stops too, even after a trim or a restore. An import from before the way back began does not count, since old history may be replayed into an empty Redis.
For one that 70cda98 began, every import counts: a tester (a model) found that its upgrade had passed for its beginning.

**Rejected.** The import cannot refuse, since the cluster knows nothing of a way back that has a position file, and cannot tell a named one from other consumers.
A key that signals it would not pass a way back's prefixes, and a flush needs the `admin` right.

**What remains.** A way back that is stopped all through the import, and until those changes are trimmed, [stops at a key that the cluster lacks](way-back-deleted-what-a-restore-hid.md). If there is none, it takes the imported values for an application's writes.
One that follows no key which the import deleted, or has yet to hear of one, takes the imported keys for an application's writes.

**Test.** This fix and its tests gave way to [a way back that owns its Redis](../way-back-owns-its-redis.md) in 0571651b. The nearest now is `TestASecondCutoverTrustsNothingOfTheFirst`.

**Cost.** Replacing 300,000 keys took 4.5 s, where 70cda98's command took 3.6 s, on four busy cores. Other consumers get a `touch` before each such `delete`. At the disk's limit, with the journal over half full, `--replace` is refused where its deletions used to pass; `FLUSHALL` still does.
