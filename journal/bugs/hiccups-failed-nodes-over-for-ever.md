# Hiccups that kept coming failed nodes over for ever

**Found by** the simulator, and picked up in a reading of the journal (by a model).

**How it showed.** Seeds 3002036 of `cluster` and 3170004 of `databases` never settled, at 7726728. Their traces show partitions serving, but a live node taken for failed every second or two, and so always one held back.
Their timeouts were far below any that can be set. But on the defaults, four nodes that each paused for 130 ms every 16 s had about ten role changes in each round, without end.

**Cause.** The stalls were just over the timeout, and further apart than they are remembered. So each was a surprise.

**Fix.** A node remembers for a minute when it suspected a peer that then answered within 300 ms. Two such mistakes about each of two peers raise the timeout to twice their length.
At first that lapsed after the minute, and the failovers came back. So a silence that it has excused renews it. One peer that stalls alone still loses its roles.

With the first form of this change, both seeds settle at their own commit. With the final one, five of six seeds of the pauses above had no role change in five rounds after the first four, and one had nine.

**It came back** in seed 157 of `databases`, at b602d5a, with 42 live nodes failed over in the minute after the last fault. There were two causes. A renewal replaced a long silence by a shorter one, so the
timeout wore down until it was met again. And each of eight nodes learned only from its own mistakes, of which it made too few. A renewal now never shortens, and a node that the map takes back within 300 ms counts as a mistake for all its peers.
With that switched on only after the seed's storm, it settled in 11 s, after ten more such failovers.

**And again on nine virtual machines,** which failed a live node over ten times in sixteen calm runs of 20 s. We first blamed the timeout of 35 ms, but most suspicions came at 50.
The logs of all runs together showed that each machine stopped for 50 to 100 ms once a minute, always at its own second. So no peer was ever suspected twice within the minute for which that was remembered.
One mistake about each of two peers, at different times, now raises the timeout for 150 s. Three peers that stop like that for ten minutes are suspected twice, where they were 30 times. A new cluster still makes those two mistakes.
That was not run on such machines again. Two tests held the old rule, that one mistake each is too few and that a minute ends it, and were changed with it.

**Test.** `TestMachinesThatEachStopOnceAMinuteAreSuspectedOnlyTwice`, `TestOneHiccupOfTwoPeersDoesNotRaiseTheTimeout`, `TestShortHiccupsDoNotWearDownWhatLongOnesTaught`, `TestOtherNodesMistakesRaiseTheTimeout`, `TestHiccupsThatKeepComingAreNoLongerSuspected`, and `TestOnePeersHiccupsDoNotRaiseTheTimeout` for its limit.

**Cost.** For 150 s after such hiccups, a frozen node is noticed after up to 600 ms in place of 50.
