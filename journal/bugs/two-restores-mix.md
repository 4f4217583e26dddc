# Two restores that started together made one cluster of both backups

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Both exited with 0, and the cluster had 3,823 keys of one backup and 177 of the other. The same tester saw a restore wait for ever for a node that had restarted before it joined, and fail at once on one that was still loading.

**Cause.** The nodes were checked once, before the cluster was created, and a cluster that had appeared meanwhile was taken for an earlier run of the same restore. A node keeps the order to join only in memory.

**Fix.** Every status is checked for the backup's id before anything is loaded, and each connection is confirmed to be to that cluster. `restore` and `init` tell a node again that has not joined, and wait for one that is loading.

**Test.** `TestARestoreLoadsNothingIntoAClusterThatAnotherMade` and `TestARestoreWaitsForNodesThatRestart`.

**Cost.** None.
