# An archive brought back a database that a recovery had given up

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** All copies of a database were lost along with the map, and it was used again after `baton recover`. The archive logged no gap. A restore exited with 0, had the 20 keys that were given up, and lacked 20 of the 50 new ones.

**Cause.** A partition that vanished between two marks was no gap. Its next log was stored from the first record, and a restore skipped as many of those as the old snapshot had covered.

**Fix.** A partition that vanishes is a gap. A restore also leaves out the snapshot of any log that it has from the start, which mends the archives that already have this flaw.

**Test.** `TestADatabaseThatARecoveryGaveUpIsAGapInItsArchive` and `TestALogThatBeginsAnewReplacesItsSnapshot`.

**Cost.** New snapshots after such a recovery.
