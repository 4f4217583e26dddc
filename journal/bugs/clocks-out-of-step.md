# Nodes that missed a correction of the clocks

**Found by** an independent tester of clients' records (a model).

**How it showed.** After all clocks were set back by 0.95 s, a node was paused for 55 s. When it got its partition back, holds of 5,000 ms ended at 4,738.
And with one of three nodes down, a correction of an hour was ignored, so `EXPIREAT` half an hour ahead deleted its key.

**Cause.** A node only slewed towards the wall clocks, so one that had missed its peers' slewing stayed that far from them. And nothing was corrected with fewer than three clocks.

**Fix.** A node that is active for nothing takes its peers' time, if most are surely over 10 ms from its own. Two of three clocks that agree are followed when they are set by over a second.
At first they also slewed. Another independent tester (a model) showed that the third then came back out of step, could not follow a lone peer, and ended holds 250 ms early.
Following the peers' pace at up to 5% while active was tried too. Drifting clocks still got away in the simulator, so it was dropped.

**Tests.** `TestANodeThatMissedTheSlewingEndsNoHoldEarlyOrLate`, `TestTwoOfThreeClocksThatAgreeAreFollowed`, `TestTwoOfThreeNodesDoNotSlewAwayFromTheThird`.

The simulator had hidden such faults. It let keys expire 250 ms early, and with drift also 5% of the whole run, and it raised `ClockStep` to a minute. It now allows 1.5% of the lifetime and 3 ms, with `ClockStep` as it ships.

Clocks that drift faster than the slew can follow have [their own entry](drift-ended-holds-early.md).

**Cost.** None measured.
