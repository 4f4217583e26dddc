# A moment that is restored without an archive can hold an effect without its cause

**Found by** the author of [marks](../marks.md) (a model).

**How it shows.** One client writes to each partition in turn, through a failover. `restore --from --at` has write 10,010 and lacks write 10,009.

**Cause.** Each partition is cut by its own active's clock, and those can be further apart than a write takes.

**Why the tool cannot fix it.** The logs do not say which of two writes in different partitions came first. Within the clocks' distance, either order leaves the same records. So the only sure cut is a gap in all writes that is longer than that distance, and a busy cluster has none.
Stepping back to one would give up any number of writes that the operator asked for. The nodes could make each write wait out that distance, up to 250 ms, or pause all writes now and then and note the places. The latter is what an archive does.

**Test.** `e2e/known/moment_has_an_effect_without_its_cause.py` is expected to fail.
