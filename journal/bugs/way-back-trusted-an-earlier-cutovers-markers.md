# At a second cutover, the second of two ways back dropped writes

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After a recovery, Redis was imported again and two ways back were started. Redis never got 50 of 200 writes, and both exited with 0.

**Cause.** Only the way back that made the new ledger deleted its old markers. The other's had higher sequences than the recovered partition, so new changes passed for repeats.

**Fix.** A new ledger gets an id, which is part of every marker's name. Having each new way delete its markers would race with a second process of the same name.

**Test.** This fix and its test gave way to [a way back that owns its Redis](../way-back-owns-its-redis.md) in 0571651b. The nearest now is `TestASecondCutoverTrustsNothingOfTheFirst`.

**Cost.** The earlier markers stay in Redis, among the keys that the manual says may be deleted in the end.
