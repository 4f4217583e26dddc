# redis-py kept a stale value for good

**Found by** an independent tester of caching (a model).

**How it showed.** A client cached `MGET title date` and `GET price`, and another wrote all three with one `MSET`. redis-py 7.4 then gave the old price for good.

**Cause.** The gateway put all due keys into one push. If two of them belong to one cached reply, redis-py removes that entry twice, logs the error, and skips the rest. Redis sends one key in each push, except under `BCAST`.

**Fix.** Every push has one key, in every mode.

**Test.** `TestEachInvalidationNamesOneKey`.

**Cost.** 25 bytes more for each further key that is due at once.
