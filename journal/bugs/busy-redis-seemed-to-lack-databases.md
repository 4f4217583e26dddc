# The way back took a busy Redis to lack databases

**Found by** an independent tester of moving in (a model), by reading.

**How it showed.** It was not seen on a real server. A flush of such a database would have been passed over.

**Cause.** Any refusal of `SELECT`, such as `BUSY`, counted as a missing database.

**Fix.** Only `ERR` and `NOPERM` do. Any other stops the run before it writes.

**Test.** `TestABusyRedisIsNotTakenToLackDatabases`.

**Cost.** None.
