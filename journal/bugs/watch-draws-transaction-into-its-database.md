# A watch drew a transaction into another database

**Found by** an independent tester of the gateway (a model).

**How it showed.** After `SELECT 1`, `WATCH job` and `SELECT 0`, a transaction whose script declared no key ran in database 1, and deleted a key there.

**Cause.** A gateway sends a transaction to the first slot that it names, which was the watch's, and a node takes the database from the partition.

**Fix.** `EXEC` answers `CROSSSLOT` if that slot is not of the connection's database.

**Test.** `TestAWatchDrawsNoTransactionIntoItsDatabase`.

**Cost.** None.
