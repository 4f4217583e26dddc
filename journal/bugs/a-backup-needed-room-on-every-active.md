# A backup needed room on every active's disk

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** With two of four disks full, a backup failed after 30 s. One full node loses its roles, but two of four keep theirs.

**Cause.** Each active first wrote a new snapshot.

**Fix.** If it has no room, the backup asks for its last snapshot, or none. The records from there to the mark are read anyway, and a node keeps all of those. An archive's new snapshots must be later than its last mark, so they still wait, while its marks go on.

**Test.** `TestABackupOfAFullDiskHasEveryKeyAndOneSize`.

**Cost.** Such a backup has more records, and takes longer to restore. A node of v0.5.0 refuses the request, and the backup then waits as before.
