# A slow node followed past its memory limit

**Found by** an independent tester of [the rule for slow nodes](a-slow-node-was-left-behind-and-then-needed.md) (a model), before any release had it.

**How it showed.** A node with syncs of 150 ms had a `memory-limit` of 128 MiB, and the other two had 1 GiB. It took all that they did, and had 697 MiB resident after 18 s. Once well, it was admitted at four times its limit.

**Cause.** No write waits for a follower, so none was refused for it, and no key evicted. And the plan takes no copy from a node that has it.

**Fix.** A slow node stops following once it reports that its memory or disk is full, until it is no longer slow. The plan then treats it like any node that is behind. To refuse writes for it would have set no bound, since it may be far behind them when it fills.

**Test.** `TestASlowNodeFollowsOnlyUntilItIsFull`. In the tester's script it stopped at 130 MiB of data, with 266 MiB resident for a cache and 298 for database 0.

**Cost.** Such a node must catch up if it is then needed.

## Records that it had not applied

**Found by** another tester (a model). A node that was stopped for 150 ms in every 200 followed renames of large sets. With a limit of 128 MiB and 13 MiB of data, it had up to 1,030 MiB resident. v0.5.0 reached 751.

**Cause.** It saved records faster than it applied them, and no write pauses for a follower.

**Fix.** A follower with a backlog is sent no more, and its fills wait too. `TestAFollowerIsSentNoMoreThanItApplies` covers the first. With that alone the script reached 1,462 MiB. With both, the node stayed under 250 while it was slow.

**Left.** Once it is well, an ordinary fill fetches all that it missed faster than it applies that, and it reached 654 and 691 MiB, so the script still fails (`TestKnownIssueARecoveredFollowerTakesAllThatItMissedAtOnce`). By our reading, to hold every fill back would keep a busy copy from ever getting level, since only one that is level can ask for pauses.
