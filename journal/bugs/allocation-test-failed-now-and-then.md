# The test of allocations failed in 3 runs of 100

**Found by** a run of CI.

**How it showed.** `TestHotPathsDoNotAllocate` said that `HSET` allocates once, in 19 runs of 600 under the race detector, and in none of 600 without it.

**Cause.** The test was wrong. The race detector makes a `sync.Pool` drop a quarter of what it is given. Each new editor takes a few allocations, so the mean could reach 1.

**Fix.** It counts the runs that allocate, and allows half. An allocation on the path itself is in every run. It then passed 500 times of 500. It has since been [made strict again](tests-that-were-eased.md).
