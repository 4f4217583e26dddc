# One full disk failed a backup, and stopped its node's upgrade

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Another program filled one of four disks. A backup ended at once with `no space left on device`, though that node lost its roles 4 s later. At the upgrade from format 2 such a node did not start.

**Cause.** A snapshot that found no room was answered with `ERR`, which the tool does not retry. The upgrade wrote each identity file aside, and renamed it.

**Fix.** That answer is `TRYAGAIN`. If there is no room and both identity files are whole, the upgrade overwrites one and then the other.

**Tests.** `TestABackupWaitsForAFullDisk`, `TestAFolderOfFormat2IsUpgradedOnAFullDiskThroughAPowerCutAtAnyPoint`.

**Cost and limit.** A backup or restore that has no room for good fails after 30 s, and not at once. A full file system that copies on write still stops the upgrade.
