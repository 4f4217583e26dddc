# The way back missed an eviction that `CONFIG RESETSTAT` had hidden

**Found by** the author of [the comparison after a restart](way-back-misses-a-forgotten-eviction.md), as a limit (a model).

**How it showed.** Redis evicted a key while no way back looked, and its counts were reset. The next run exited with 0.

**Cause.** Only a new primary started a comparison, and a reset leaves the run id as it is.

**Fix.** A reset counts itself among the commands, so a run can see that there has been one, though not when. Every run but a way's first then compares, in the background.
A running one notices a further reset [as the import does](import-misses-a-flush-after-resetstat.md), and compares again.
A run with `--until now` compares before it opens its streams. At first it did not, and a tester (a model) found that any later change, such as an expiry, left the key in doubt and the exit code 0.

**Test.** This fix and its test gave way to [a way back that owns its Redis](../way-back-owns-its-redis.md) in 0571651b. The nearest now is `TestTheWayBackEndsOnceRedisIsNotItsOwn`.

**Cost.** Once a Redis has been reset, and until it restarts, each run scans the cluster, at up to 100,000 keys a second. With `--until now` it does so at full speed and waits for that: one such run took 0.8 s with 300,000 keys. Redis 6 counts all of `CONFIG` together, so there any use of it has this cost.
