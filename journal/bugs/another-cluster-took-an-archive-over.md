# Another cluster took over an archive whose newest mark was damaged

**Found by** an independent tester of backups and archives (a model).

**How it showed.** An empty cluster's archiver was let into a lost cluster's archive, and pruned it away.

**Cause.** Only the newest mark was asked whose archive it was.

**Fix.** The archiver asks the newest mark that can be read.

**Test.** `TestAnArchiveWithoutItsNewestMarkRefusesAnotherCluster`.

**Cost.** None.
