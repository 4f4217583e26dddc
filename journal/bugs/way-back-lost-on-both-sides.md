# A way back that both sides had lost left Redis empty

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A backup from before the way back began was restored, and Redis had restarted empty. The usual command exited with 0, and Redis had none of 1,000 keys. 70cda98 refilled it.

**Cause.** Neither side knew the name, so it was a new one, and [those are spared the snapshot](way-back-needless-snapshot.md) of a restored cluster.

**Fix.** It is spared only in the databases where the first look finds no key missing from Redis.

**What remains.** A Redis that has all the keys, with old values, passes for one that has just been imported. Only `--verify` compares values. `e2e/known/way_back_trusts_old_values.py` shows it.

**Test.** `TestTheWayBackRefillsARedisWhenBothSidesHaveLostIt`. In `TestTheWayBackDeletesNothingThatBatonNeverHad`, the Redis with a foreign key is given the cluster's keys too, so that it is still spared.

**Cost.** On a restored or recovered cluster, a new way back into a Redis that lacks keys sends them all.
