# A batch of `PFADD`s was too large

**Found by** an independent tester of the data types (a model).

**How it showed.** A `MULTI` of 3,000 `PFADD`s on one key of 12 KB was refused as over 32 MiB. So were 30,000 of one element, on 20 keys.

**Cause.** Each logged the whole string, unless that was dense and had few elements added.

**Fix.** Once a transaction is past 1 MiB, and has logged 12 KB more for one key, it keeps that key dense and logs only the bytes that change.

**Test.** `TestABatchOfPFADDsLogsOnlyWhatChanges`.

**Cost.** Such a key takes 12 KB sooner than in Valkey. Its count is the same.
