# A slow node followed past its memory limit

**Found by** an independent tester of [the rule for slow nodes](a-slow-node-was-left-behind-and-then-needed.md) (a model), before any release had it.

**How it showed.** A node with syncs of 150 ms had a `memory-limit` of 128 MiB, and the other two had 1 GiB. It took all that they did, and had 697 MiB resident after 18 s. Once well, it was admitted at four times its limit.

**Cause.** No write waits for a follower, so none was refused for it, and no key evicted. And the plan takes no copy from a node that has it.

**Fix.** A slow node stops following once it reports that its memory or disk is full, until it is no longer slow. The plan then treats it like any node that is behind. To refuse writes for it would have set no bound, since it may be far behind them when it fills.

**Test.** `TestASlowNodeFollowsOnlyUntilItIsFull`. In the tester's script it stopped at 130 MiB of data, with 266 MiB resident for a cache and 298 for database 0.

**Cost.** Such a node must catch up if it is then needed.
