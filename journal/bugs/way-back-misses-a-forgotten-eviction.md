# The way back missed an eviction after which Redis had restarted, or that took its ledger

**Found by** the author of the ledger, as a limit, and an independent tester of the operator's tools (both models).

**How it showed.** A run with `--until now` exited with 0, though Redis had 3,539 of 5,000 keys.

**Cause.** Evictions showed only in `evicted_keys`, which a restart resets. And a Redis that had the history's key but no list of ways was taken for one that 70cda98 had written, so the count was noted anew.

**Fix.** The history's key says that there is a ledger. A run that starts with a primary which no run has seen first lists the cluster's keys that Redis lacks, and stops if one has no change on its way.
At first a running way back took a new primary's count as it was, and so missed an eviction in the last 2 s before a restart. It compares too, in the background, and lists the primary only when that has found nothing.
Another tester (a model) found that a failover to a replica which had evicted keys long ago stopped it for good, since a new primary's count was compared with 0. Only evictions after the comparison's start count.
A third (a model) found two more ways. A failover and a failback left a known run id, so a primary is listed together with the stream that it forked from. And a change that was sent again cleared its key's suspicion, though the marker had it skipped.

**Rejected.** Stopping after any restart of a Redis that has an eviction policy would stop sound ones, and miss a policy that the restart had reset. Copying the missing keys would leave a mark for each in the markers.

**Test.** This fix and its tests gave way to [a way back that owns its Redis](../way-back-owns-its-redis.md) in 0571651b. The nearest now is `TestTheWayBackEndsOnceRedisIsNotItsOwn`.

**What remains.** If Redis lacks over a million keys of a database because it lags, only that many are judged.

**Cost.** A scan of the cluster after each restart or failover of Redis, which a new run waits for. Not measured.
