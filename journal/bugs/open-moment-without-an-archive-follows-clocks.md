# A moment that is restored without an archive can hold an effect without its cause

**Found by** the author of [marks](../marks.md) (a model).

**How it shows.** One client writes to each partition in turn, through a failover. `restore --from --at` has write 10,010 and lacks write 10,009.

**Cause.** Each partition is cut by its own active's clock, and those can be further apart than a write takes.

**Why the tool cannot fix it.** Take one write in each of two partitions, stamped T − 1 ms and T + 1 ms. In one run the clocks agree, and the first caused the second. In another the second partition's clock is 5 ms ahead, and its write caused the first. Both leave the same logs. So a cut that is right for both has both writes or neither.
That holds for any two writes that are nearer than the clocks can differ, and on a busy cluster such pairs link every write to the next. The only sure cuts are then all or nothing.

The nodes would have to log more. They could make each write wait out the clocks' distance, which is up to 250 ms, or pause all writes now and then and store the places. An archive does the latter. Doing it in the logs needs a new format level, and neither has been built.

**Test.** `e2e/known/moment_has_an_effect_without_its_cause.py` is expected to fail.
