# A slow command left the next one no time

**Found by** the simulator: `sweeps` seed 6000210 at 0668a070 broke `P8 answered`.

**How it showed.** A bundle took 1.66 s, for its rivals and a pause of its gateway, and was served. The script behind it met a lent key, and got `UNAVAILABLE` after 0.17 s. A plain write in its place can get `UNKNOWN`.

**Cause.** The time for which a command cannot start counts against it, down to a tenth of the timeout. That keeps a pipeline in an outage from taking one timeout after another. But here there was no outage left, and only a transaction across partitions got more.

**Fix.** After a transaction across partitions that took half the timeout or more, the next gets at least a third, unless one has failed during its wait. A third is too short to earn the same again, so the pair takes at most 2.6 s. The first reply is not held back meanwhile.

We first gave it after any slow command, which broke `TestAWriteThatWaitsForAReadIsStillAnsweredInTime`: a slow plain command shows a slow link, where more time only keeps the client waiting. To count from any answer, as transactions do, would never let a long pipeline in a surge be late, and so never refuse it.

**Test.** `TestACommandBehindASlowOneHasTimeOfItsOwn` got `UNKNOWN` before.

**Since then,** [one rule for deadlines](../deadlines.md) gives that third behind any transaction across partitions, and never more than a third past the command's due time.
