# An old cursor brought back a name that one database had forgotten

**Found by** an independent tester of consumers (a model).

**How it showed.** After `baton forget audit --database 1`, the old `CHANGES.CONSUME` cursor rejoined with no error, and skipped a key of that database.

**Cause.** A generation named the first three partitions, which are all of database 0, while a name is forgotten for each database by itself.

**Fix.** It names partitions of each database, and joining waits for one of each.

**Test.** `TestACursorDoesNotReviveANameThatOneDatabaseHasForgotten`.

**Cost.** The Go package of v0.4.0 refuses the longer generation. So did its gateway, as a tester of this fix (a model) showed. A cursor now has the further parts where that gateway sees an unknown member (`TestACursorShowsTheLastReleaseThreePartsOfAGeneration`).
