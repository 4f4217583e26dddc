# Sound RDB files were called damaged

**Found by** importing the sample files of other RDB readers, beside Valkey and Redis.

**How it showed.** Seven files that those servers load were refused whole.

**Cause.** Three layouts were missing: zipmaps, from before Redis 2.6, and two for fields' deadlines from 7.4's release candidates. A stream from before 5.0 can also overstate its length.

**Fix.** All three are read. A stream of the first edition is taken at its entries. Of 161 samples, each that Valkey 9.1 or Redis 8.8 loads now arrives equal, or has the keys that Baton cannot hold named.

**Tests.** `TestLayoutsOfOldAndUnreleasedServers` and `TestOnlyTheOldestStreamsMayOverstateTheirLength`. The samples are not ours, so they are not kept.

**Cost.** None.
