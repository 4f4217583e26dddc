# `restore --at` refused moments before a restored cluster first used a database

**Found by** a reading of the journal (by a model).

**How it showed.** On a cluster that was itself restored, any moment before the first use of a new database was refused with "may have lost changes".

**Cause.** Such a database's first branch is marked as lossy, rightly, since consumers of the old cluster may have changes of it. But that loss was at the restore, and database 0 refuses the moments that it touches.

**Fix.** The node says when that is the only loss that the mark stands for, and the tool then passes over it. A moment that came twice, because the clocks were set back, names two states, so it is refused unless `--occurrence` says which. For the last, a partition is replayed again once the jump has been found.

**Test.** `TestAMomentBeforeARestoredClustersFirstUseOfADatabase`, `TestAMomentThatCameTwiceIsReachedOnceOneIsNamed`.

**Cost.** One optional field in the reply of `BATON BACKUP SINCE`.
