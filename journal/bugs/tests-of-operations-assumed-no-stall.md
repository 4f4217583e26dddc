# Tests of operations, gateways and the protocol assumed that no node stalls

**Found by** repeating them on shared cores, while all their processes were paused for 50 to 500 ms, or one for 50 to 200 ms.

| What a test assumed | Fix |
|---|---|
| No failover comes unasked. A pause of 130 ms rightly causes one, which ends a watch and redirects a pipeline. | A longer failure timeout, [since taken back](tests-that-were-eased.md). |
| Every role is back within 30 s. A node that has failed again and again is given no active for just that long. | None. It takes faults beyond a test's own. |
| Replicas apply a write of a million members within 4 s. On starved cores the next write was rightly refused as too busy. | Wait until the partition takes writes again. |
| A line is in the log once its cause has been answered. A node waits only 10 ms for the write. This one was found by reading. | Wait for the line. |

One failure was [a bug in status](status-hid-why-a-node-waits.md).

**Taken back.** That timeout was at first given to twenty more tests and fixtures, and the wait for a status was raised to 50 s. Second readers found them less strict, since they would miss a needless failover. They had failed only under added pauses.

**Wrong guess.** That a write must follow a freeze of its replicas at once to get `UNKNOWN`. Both such tests pass with 700 ms in between.

**What remains.** A stall can still fail those. Three kinds are the most exposed.

- `TestHeavyCommandsDoNotStallOtherPartitions` failed about one run in seven on four cores that it shared with twelve busy loops. Its active was silent for 70 to 100 ms. The collector stopped the world for up to 41 ms in runs that passed, but no failing run was traced. At 7be6d770 it passed 12 runs of 12, all but the first beside twelve loops, which is too few to call it cured.
- The drills of planned work, which allow go-redis no error, fail if one node pauses for 200 ms.
- A grey failure must settle within 5 s, and a later pause starts new role changes.

## A surge of slow scripts

`TestASurgeOfSlowScriptsLeavesNoneInDoubt/many` failed in 3 runs of 3 on four cores that it shared with 24 busy loops. The test is right: this is the known issue of a surge on machines that are short of processor time.
A gateway can refuse a script only once its node has handed it back, which is due after 0.4 s. In a traced run the hand-backs took 0.9 to 3.9 s, and 314 of the 400 scripts were still unsettled at the timeout of 4 s.
A gateway that has no word of a write cannot say more than `UNKNOWN`. It would have to send fewer at once.
