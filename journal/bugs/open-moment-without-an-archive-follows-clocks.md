# A moment that is restored without an archive could hold an effect without its cause

**Found by** the author of [marks](../marks.md) (a model).

**How it shows.** One client writes to each partition in turn, through a failover. `restore --from --at` has write 10,010 and lacks write 10,009.

**Cause.** Each partition is cut by its own active's clock, and those can be further apart than a write takes.

**Why a busy moment cannot be made whole.** Take one write in each of two partitions, stamped T − 1 ms and T + 1 ms. In one run the clocks agree, and the first caused the second. In another the second partition's clock is 5 ms ahead, and its write caused the first. Both leave the same logs. So a cut that is right for both has both writes or neither.
That holds for any two writes that are nearer than the clocks can differ, and on a busy cluster such pairs link every write to the next.

**Fix.** The tool goes only to a lull: all that one partition leaves out must be over a second later than all that the others keep, plus the distance at which it finds the actives' clocks. Otherwise it refuses, and names the last three lulls. `--accept-uneven` gives the old cut, since the alternative on a busy cluster is to lose everything since the backup. The folder records which it is.

**That was not enough.** The logs do not say how far apart the clocks were. If that was over a second and has been corrected since, the same two runs pass for a lull, and so they would with any fixed margin. Transactions and role changes tie two clocks only at their own moments, and marks in the logs would need a new format level.

**Second fix.** The tool calls a cut whole only if it can prove so. Each branch record names its active's node and run, and says when the partition's time was level with that node's clock. A lull counts if one such clock stamped both sides, and the node has kept those partitions since, because a clock goes back only while its node is active for nothing.
A cut also needs no clock if it leaves nothing out, adds nothing to a marked backup, or has both sides in one partition. For any other lull the tool gives its length, and asks for `--accept-uneven`.
It used to stop looking for a partition's next change a second after the moment, which hid just the change whose clock was far ahead. It now reads on until it finds one.

**Tests.** `TestClocksThatWereFarApartFeignNoLull` was the case that was expected to fail. `TestNoMomentIsAcceptedWithAnEffectThatLacksItsCause` has 5,000 seeds with clocks up to 20 s apart, moves, lags and steps. `TestAFlushAllUnderLoadIsUndone` and `TestABusyMomentIsRefusedAndAWholeOneNamed` use real processes.

**Cost.** With several nodes, nearly every moment that has writes after it needs the flag, though most lulls are whole. So does a lone node's at format level 3, whose branches name no node. An archive needs none of this.
