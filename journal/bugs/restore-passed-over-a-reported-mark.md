# A restore went to an earlier moment than a mark that had been reported

**Found by** `TestEveryReportedMomentSurvivesAStormOfArchivers`.

**How it showed.** With three archivers on a slow store, a restore went to 24 ms before a reported mark, in 2 of 50 runs.

**Cause.** A restore took the mark with the highest number. One archiver's next mark can land after another has reported a later fork of the one before. The pruner also stopped at the first mark that was old enough.

**Fix.** Both go by the marks' times.

**Test.** `TestARestoreGoesToTheLatestMarkWhateverItsNumber` and `TestALateMarkWithALowNumberIsKept`.

**Cost.** The pruner lists all the marks.
