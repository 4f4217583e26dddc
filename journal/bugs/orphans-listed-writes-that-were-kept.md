# `baton orphans` gave writes that the cluster still had as given up

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A recovery gave up 5 sales. The node returned after a trim, and `--changes` printed 1,005 and exited with 0. So did `--compare` on a removed node's folder with no recovery at all. A replica that had only been down for 256 epochs set its whole copy aside.

**Cause.** Two failover logs with no common branch were taken to have no change in common. But a trim pruned the active's log, and only its newest 256 branches were sent.

**Fix.** A trim spares the newest 256 branches, and the active sends all that it has. If there is still no common branch, a copy that has been through the last recovery is no orphan, nor is one of a partition that has had none, nor one that the active's oldest branch follows with no loss in between. The simulator found that last case. Otherwise the logs cannot tell. The file is then named `….unsure.orphan`, its first change is listed as unknown, and `--changes` exits with 1. Keeping every branch would answer that case too, but would grow each snapshot without bound.

**Test.** `TestAnOrphanHasOnlyWhatWasGivenUpThoughTheClusterHasTrimmed`, `TestACopyThatIsOlderThanTheOneKeptIsNoOrphan` and `TestANodeThatWasOnlyAwayHasNoOrphans`.

**Cost.** With a set `history-budget`, a copy keeps up to 256 more branches, about 20 KiB, as it already did by default.
