# A second cutover from a file emptied Redis through the way back

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After going back, `baton import --replace dump.rdb` was accepted, and the way back repeated its deletions in Redis. One that was still running left 67 of 100,000 keys, and destroyed the writes since the `SAVE`.

**Cause.** Only a live import looked for the key that a way back leaves. A file's reader passed over it.

**Fix.** The first pass over the files refuses one in which that key names this cluster's history. The key must then be deleted in Redis, which also voids the old way back's ledger.

**What remains.** A file from before the way back began shows nothing. To a way back, the deletions of `--replace` are like an application's.

**Test.** `TestAFileThatTheWayBackHasWrittenToIsNotImportedAgain`.

**Cost.** Such a file can be loaded only into a new cluster.

`e2e/known/older_file_empties_redis.py` shows what is still open.
