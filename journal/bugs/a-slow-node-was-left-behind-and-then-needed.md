# A slow node was left behind, and then needed

**Found by** an independent tester of large clusters (a model), at 4f054195.

**How it showed.** A node with syncs of 200 ms lost its roles, and a second was killed 7 s later. Their partitions took no write for 3.2 s, and 21 writes got `UNKNOWN`.

**Cause.** A node that was kept out was sent nothing, and got no stand-in until `rebuild-after`. It then had to catch up on all that it had missed, at one small window for each slow sync.

**Fix.** The copies on a slow disk stay pending until a spare has their place. They follow with 16 times the window, and the active admits them only when the set needs them. [The design](../failure-detection.md#two-faults-at-once) has what else was tried.

**Test.** `TestASlowDiskFollowsAndIsLevelWhenItIsNeeded` fails without following, and with the usual window. `TestNoWriteWaitsForACopyThatOnlyFollows` checks that the active neither admits a follower nor pauses for it. In the tester's script the outage was 1.1 to 1.4 s in three runs, with no error.

**Cost.** Actives go on sending to the slow node, partition by partition and not in shared frames; we did not measure that. Reports have one more field, which v0.5.0 ignores.

## A slow processor

That fix left it out, on the guess that it needed the relief. In the tester's script, with the node stopped for 150 ms in every 200:

| The slow node | Outage at the kill | Errors | Times taken for failed in the 5 s before |
|---|--:|--:|--:|
| is sent nothing (two runs) | 3.3 s | 19, 20 | 0 in the one that counted |
| follows (five runs) | 0.6–1.3 s | 0 | 25 |
| follows, and its unanswered packets do not count as a wait (three runs) | 0.5–0.7 s | 0 | 0 |

A peer gets the short timeout only while a write waits for it, and none waits for a follower. One that is taken for failed all the same stays pending while it counts as slow, so that costs no epochs. A controller that stays in spite of a slow processor or network does not follow.

**Test.** `TestASlowProcessorFollowsAndIsNotTakenForFailed`, which fails without either part.

**Cost.** A starved node goes on applying every write until a spare has its place.

## A slow network

We had guessed that following would only fill its link. These are simulated, with 2 MB of writes a second and one seed. A real node that could send only 20 Mbit/s was found slow in one run of two, and was back 2 s later, so we have no real figures.

| What reaches the node | Epochs in the 5 s before the kill: sent nothing; follows | Failed writes after it |
|---|--:|--:|
| Comes 150 ms late | 0; 0 | 316; 0 |
| 0.5 MB a second | 6; 0 | 2,873; 2,730 |

A narrow link that carried nothing seemed well, so its node kept getting its roles back. So now every slow node follows, and one with a slow network keeps the usual window.

**Test.** `TestANodeWithASlowNetworkFollowsAndIsLevelWhenItIsNeeded`.

**Cost.** A narrow link stays full, so its node is taken for failed now and then, and is slow to redirect its direct clients.

**Left.** A disk, processor or network that cannot take the load falls behind all the same, until a spare has its place.
