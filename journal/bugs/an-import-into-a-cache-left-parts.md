# An import into a cache left parts of values

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** 1,000 lists went into a cache that was a little too small. The import exited with 0, and about 400 held only their last 200 elements. A followed `HINCRBY` of an evicted hash left it with one field.

**Cause.** The import took a key with no deadline to stay where it was put. A later part, or a followed write, made an evicted key anew.

**Fix.** In a cache that may evict any key, a value in parts gets a far deadline with its first part. `PEXPIREAT 1 NX` after its last deletes it if it has lost that, so no reply is awaited. Every key there counts as one that may have expired, so a write to it goes behind a probe, and a missing key is copied whole. An import fails if its database has become such a cache since it began.

**Test.** `TestAKeyThatIsImportedIntoACacheIsWholeOrAbsent`, `TestAWriteToAnEvictedKeyIsFollowedByAWholeCopy` and `TestAnImportFailsIfItsDatabaseIsMadeACacheMeanwhile`.

**Cost.** In such a cache, a probe with each followed write. A policy that is set and taken back during one import goes unnoticed.
