# The way back took expiring hashes for foreign or lost keys

**Found by** an independent tester of the way back (a model). It came from the search for keys that only one side has, and was never released.

**How it showed.** Hashes whose only field had a deadline were expiring at the cutover. One was noted as foreign, so a later `FLUSHALL` stopped the way back. With Redis's clock 3 s ahead, one passed for lost after a clean restart, which stopped it for good.

**Cause.** The search passed over keys that were about to expire, by `PTTL`. Such a hash has no deadline of its own.

**Fix.** It also passes over a hash in which no field has a minute to live.

**Test.** This fix and its test gave way to [a way back that owns its Redis](../way-back-owns-its-redis.md) in 0571651b. The nearest now is `TestTheWayBackNeedsASealOrAnEmptyRedis`.

**Cost.** Two round trips for each hash that only one side has. Not measured.
