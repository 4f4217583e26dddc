# A slow node was left behind, and then needed

**Found by** an independent tester of large clusters (a model), at 4f054195.

**How it showed.** A node with syncs of 200 ms lost its roles, and a second was killed 7 s later. Their partitions took no write for 3.2 s, and 21 writes got `UNKNOWN`.

**Cause.** A node that was kept out was sent nothing, and got no stand-in until `rebuild-after`. It then had to catch up on all that it had missed, at one small window for each slow sync.

**Fix.** The copies on a slow disk stay pending until a spare has their place. They follow with 16 times the window, and the active admits them only when the set needs them. [The design](../failure-detection.md#two-faults-at-once) has what else was tried.

**Test.** `TestASlowDiskFollowsAndIsLevelWhenItIsNeeded` fails without following, and with the usual window. `TestNoWriteWaitsForACopyThatOnlyFollows` checks that the active neither admits a follower nor pauses for it. In the tester's script the outage was 1.1 to 1.4 s in three runs, with no error.

**Cost.** Actives go on sending to the slow node, partition by partition and not in shared frames; we did not measure that. Reports have one more field, which v0.5.0 ignores.

**Left.** A node whose processor or network is slow still falls behind, as does a disk that cannot take the bytes.
