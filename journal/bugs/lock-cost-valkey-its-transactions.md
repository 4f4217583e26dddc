# The lock on Valkey made it drop its transactions at a restart

**Found by** an independent tester of moving in (a model).

**How it showed.** After the cutover, a clean restart of Valkey 9.1 with an append-only file lost all that transactions and scripts had written.

**Cause.** Valkey checks a replayed `EXEC` against the default user, from whom the manual took `@write`.

**Fix.** The lock turns that user off and leaves it its rights, since the replay does not log in. Sealing closes its old connections, which `CLIENT LIST` cannot tell from those that have not logged in. Sealing and each run of the way back refuse the old lock on any server that it would harm, and say how to undo it. No rule on commands or keys would do: one check serves a client and the replay.

**Test.** `TestTheLockCostsAnAppendOnlyFileNothing`, `TestALockThatWouldCostAnAppendOnlyFileItsTransactionsIsRefused`.

**Cost.** Replicas and monitors need a user of their own, and the default user cannot read under the lock.
