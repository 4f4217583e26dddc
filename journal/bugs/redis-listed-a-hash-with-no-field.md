# A test took Redis's empty hash for a key that an import had lost

**Found by** CI, once, in `TestAValkeyClusterMovesInAndBack` against Redis 8.8.

**How it showed.** At the cutover Redis had one key more than Baton: a hash with no deadline and no field.

**Cause.** The test's. Redis can list a hash whose fields are all due. With Redis 8.8 alone, `HPEXPIRE` of 3,000 ms and then of 30 ms left `KEYS`, `TYPE` and `PEXPIRETIME` showing the hash 0.8 s later, while `HGETALL` gave nothing. Baton rightly has no such key. What delayed the removal in that run is not known; its source had just failed over.

**Fix.** The comparison first waits until Redis has removed such hashes. An empty hash in Baton is not awaited, though Baton is mostly read after that wait.

**Cost.** None. Whether `baton import --verify` reports such a hash as a difference was not tried.
