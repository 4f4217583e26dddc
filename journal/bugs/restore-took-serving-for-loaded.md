# A restore took a partition that served for one that had its data

**Found by** an independent tester of restores under faults (a model).

**How it showed.** A restore had loaded everything, and waited for one of seven nodes. Three others lost their disks, and the operator ran `baton recover`. The restore then exited with 0, over 5,049 keys of 6,000.

**Cause.** Its only test of a partition was that it served. That holds until all have served once. From then on a forced recovery starts an empty one, and no load is taken.

**Fix.** At the end, each partition that is behind the backup or has been recovered must show that its log passes through the backup's last record.

The same tester saw a restore wait for ever for a node that the map listed, but that had lost its disk or had restarted just as it joined. Only nodes that the map lacked were [told again](two-restores-mix.md). Now all are asked while any is down.
And a second run was refused if the empty node was the first in `--addr`. Now the first that is in a cluster leads, if that cluster is of this backup.

**Test.** `TestARestoreFailsIfARecoveryHasGivenUpWhatItLoaded`, `TestAListedNodeThatHasForgottenItsClusterIsToldAgain` and `TestARestoreCarriesOnWhenItsFirstNodeHasLostItsDisk`.

**Cost.** A frozen node holds `init` or `restore` up for 2 s at a time. Neither could end without that node.
