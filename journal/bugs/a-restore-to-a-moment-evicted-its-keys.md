# A restore to a moment evicted the keys that it restored

**Found by** an independent tester of caches (a model).

**How it showed.** The wrong database was made a cache, and `restore --from --at` went to a moment before. It exited with 0, and about 1,910 of 5,000 keys were left.

**Cause.** The restored cluster got the old one's present policy and limit. The history does not record when those were set.

**Fix.** A database is restored as a cache only if both are the same now as in the backup. Otherwise it evicts nothing, and the command says so.

**Test.** `TestARestoreToAMomentEvictsByNoLaterSetting`.

**Cost.** Such a cache needs `baton limit` after the restore. Settings that were changed and changed back since the backup go unnoticed.
