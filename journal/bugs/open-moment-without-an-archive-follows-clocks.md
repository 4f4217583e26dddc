# A moment that is restored without an archive can hold an effect without its cause

**Found by** the author of [marks](../marks.md) (a model).

**How it shows.** One client writes to each partition in turn, through a failover. `restore --from --at` has write 10,010 and lacks write 10,009.

**Cause.** Each partition is cut by its own active's clock, and those can be further apart than a write takes.

**Why a busy moment cannot be made whole.** Take one write in each of two partitions, stamped T − 1 ms and T + 1 ms. In one run the clocks agree, and the first caused the second. In another the second partition's clock is 5 ms ahead, and its write caused the first. Both leave the same logs. So a cut that is right for both has both writes or neither.
That holds for any two writes that are nearer than the clocks can differ, and on a busy cluster such pairs link every write to the next.

**Fix.** The tool goes only to a lull: all that one partition leaves out must be over a second later than all that the others keep, plus the distance at which it finds the actives' clocks. Otherwise it refuses, and names the last three lulls. `--accept-uneven` gives the old cut, since the alternative on a busy cluster is to lose everything since the backup. The folder records which it is.

**What remains.** The logs do not say how far apart the clocks were. If that was over a second and has been corrected since, the same two runs pass for a lull, and so they would with any fixed margin. `TestKnownIssueClocksThatWereFarApartFeignALull` shows it. Marks in the logs would need a new format level.

**Tests.** `TestNoMomentIsAcceptedWithAnEffectThatLacksItsCause` and `TestABusyMomentIsRefusedAndAWholeOneNamed`.

**Cost.** A script that restores a busy moment must add the flag. The tool reads up to a second more of each log, and keeps two times for each second of history.
