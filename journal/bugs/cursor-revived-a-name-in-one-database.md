# An old cursor brought back a name that one database had forgotten

**Found by** an independent tester of consumers (a model).

**How it showed.** After `baton forget audit --database 1`, the old `CHANGES.CONSUME` cursor rejoined with no error, and skipped a key of that database.

**Cause.** A generation named the first three partitions, which are all of database 0, while a name is forgotten for each database by itself.

**Fix.** It names partitions of each database, and joining waits for one of each.

**Test.** `TestACursorDoesNotReviveANameThatOneDatabaseHasForgotten`.

**Cost.** A gateway of v0.4.0 refuses the longer cursor of a consumer of several databases, which then has to send cursor 0.
