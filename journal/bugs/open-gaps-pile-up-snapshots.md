# Repeated gaps piled up sets of snapshots

**Found by** an independent tester of the fixes to the tools (a model).

**How it showed.** Six gaps, each before its new set was whole, left seven sets. 50838410 stayed at three.

**Cause.** The pruner deletes only below what the oldest kept mark needs, and with no new whole mark that never moves. Its guess at which sets were abandoned is gone, since that [deleted kept moments](leftover-plan-pruned-kept-snapshots.md).

**Fix** (`backup/abandoned.go`). While the newest mark is early, the pruner deletes what lies between the newest whole mark and the last gap. It must have seen that whole mark, or mark 1, so a listing that ends too soon deletes nothing. It spares any set that has a manifest, and the marks and records from there on, since a stalled archiver may be about to list that. At first it spared all later sets too, so one stop at that point brought the pile back. An archiver deletes its own manifest when it drops a set.

**Tests.** `TestSetsThatGapsCutOffAreDeletedUnlessAStalledMarkMayListOne`, `TestAListingThatEndsAmongEarlyMarksCostsNoKeptMoment`, `TestADroppedRenewalWithdrawsItsManifestUnlessAMarkMayListIt`. The tester's run now stays at two sets.

**Cost.** If an archiver stops between a manifest and its mark, and a gap follows, that one set and the later records stay as long as the moments before them.

**A test that failed on loaded cores.** `TestAShortHistoryNeitherStarvesNorFillsAnArchive` wrote bursts of 8 MiB, however slow the archiver was. Beside eight busy loops on four cores, that passed its history of 16 MiB between two marks, which is a real gap, and it failed in 2 of 2 runs. It now waits for the archive after each burst, and allows no gap but its own three. It passed 2 of 2 under that load. A second reader (a model) showed that it then missed an archiver which stores no records during its first snapshots. `TestAnArchiveStoresMoreThanItsHistoryWhileItsFirstSnapshotsAreHeldUp` catches that, at any speed.

It failed once more in CI, with its log lost, and then passed 21 runs on busy cores or a busy disk. The likely cause: an archive moves its hold every 10 s, so each round of the test's wait takes that long, and it judged a status from before the round. Its limit of 30 s thus allowed the snapshots only 22, and they took 10 on a busy disk. It now reads the status after the round.
