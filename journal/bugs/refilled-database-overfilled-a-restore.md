# After a flush and a refill, a restore overfilled its nodes

**Found by** an independent tester of backups and archives (a model).

**How it showed.** A database was archived, flushed and filled with the same keys. The restore was let through, and its node held 159 to 175% of its limit.

**Cause.** The keys' old size was taken off twice: with the snapshot, and again from their growth.

**Fix.** After a flush, the size is counted from nothing.

**Test.** `TestKeysThatComeBackAfterAFlushTakeTheirMemoryAgain`.

**Cost.** None.
