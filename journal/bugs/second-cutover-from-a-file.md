# A second cutover from a file emptied Redis through the way back

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After going back, `baton import --replace dump.rdb` was accepted, and the way back repeated its deletions in Redis. One that was still running left 67 of 100,000 keys, and destroyed the writes since the `SAVE`.

**Cause.** Only a live import looked for the key that a way back leaves. A file's reader passed over it.

**Fix.** The first pass over the files refuses one in which that key names this cluster's history. The key must then be deleted in Redis, which also voids the old way back's ledger.

A file from before the way back began shows nothing, and [has a fix of its own](older-file-emptied-redis.md).

**Test.** This fix and its test gave way to [a way back that owns its Redis](../way-back-owns-its-redis.md) in 0571651b. The nearest now is `TestASecondCutoverTrustsNothingOfTheFirst`.

**Cost.** Such a file can be loaded only into a new cluster.
