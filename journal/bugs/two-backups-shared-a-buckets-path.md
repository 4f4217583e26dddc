# Two backups to one path of a bucket both exited with 0

**Found by** an independent tester of backups and archives (a model).

**How it showed.** They began together, and only one could be restored.

**Cause.** Each only listed the path, and the later manifest replaced the earlier.

**Fix.** Each stores a claim and then lists, so at least one finds the other. A backup whose manifest is in doubt keeps its place.

**Test.** `TestOnlyOneOfTwoBackupsGetsABucketsPath` and `TestAManifestInDoubtKeepsItsPlace`.

**Cost.** Three more requests for each backup.
