# The way back invented one failover and missed another

**Found by** an independent tester of moving in (a model).

**How it showed.** An hour after the seal, `--until now` exited with 1 and a flush ended the way back, though nothing had happened. After a failover to an unlocked replica and back, it exited with 0.

**Cause.** It took `master_replid2` to change at promotions alone. A primary also zeroes that when it frees its idle backlog.

**Fix.** If the replication id has changed, the way back goes by counts that only grow: of the commands that change a role, and of a cluster node's elections. A user who may not call `CLUSTER INFO` gets the node's epoch in place of those. A seal from an earlier release has no counts, so the old rule stays for it until Redis is sealed again.

**Test.** `TestAFreedBacklogIsNoFailover`, `TestAFreedBacklogHidesNoFailover`, `TestAFreedBacklogHidesNoElection`.

**Cost.** A freed backlog together with a `REPLICAOF` or `FAILOVER` that did nothing still counts as doubt.
