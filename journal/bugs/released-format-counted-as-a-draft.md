# The released format counted as a draft

**Found by** a reading of the code (by a model).

**How it showed.** 70cda98 was released with `blockfile.Draft` at 9. The manual told a developer to raise that number with each change, or set it to 0 for a release, and either would have refused every user's folder. No folder of that release was kept as test data: the test made its own with the code under test, so it could not have noticed.

**Cause.** A release depended on a manual step, and the step was missed.

**Fix.** There are no drafts. The stamp that 70cda98 wrote is the constant `Format2`. Its program made two archives: one node with a backup, and three nodes that crashed together.

**Tests.** `TestFoldersAndBackupsOfEveryFormatOpen` and `TestACrashedClusterOfEachReleaseIsUpgradedThroughKills` open those archives. Both fail if `Format2` is given the value that the manual asked for.

**Cost.** 415 KB of test data.
