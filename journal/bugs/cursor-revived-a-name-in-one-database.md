# An old cursor brought back a name that one database had forgotten

**Found by** an independent tester of consumers (a model).

**How it showed.** After `baton forget audit --database 1`, the old `CHANGES.CONSUME` cursor rejoined with no error, and skipped a key of that database.

**Cause.** A generation named the first three partitions, which are all of database 0, while a name is forgotten for each database by itself.

**Fix.** It covers each database, and joining waits for an answer from each. At first it had a part for each. A tester of that (a model) showed that v0.4.0's gateway and Go package refuse more than three. So the third part now stands for the other databases, with the highest of their tokens, and v0.4.0 passes over it.

**Tests.** `TestACursorDoesNotReviveANameThatOneDatabaseHasForgotten`, `TestAGenerationOfManyDatabasesHasOnlyTheThreePartsThatTheLastReleaseReads`.

**Cost.** With several databases, two partitions can answer for database 0, and not three. Among two or more of the folded databases, a name that is forgotten and made again is told from its last life by the cluster's steady clock. So that must take longer than their actives' clocks differ.
