# A way back wrote to a Redis that had lost changes, and then ended

**Found by** repeating `TestTheWayBackNoticesEveryLossInRedis`, which failed when a stop came between a batch and its place.

**How it showed.** Redis came back with an old snapshot while the way back was stopped. The next run wrote new changes to it for up to 2 s, and then said that it had left Redis as it was.

**Cause.** Redis loses its places together with the changes, so only the name's positions show such a loss. They were compared for each partition that brought a change, and for the rest at the first audit.

**Fix.** A run waits for its claims, and compares them all before it applies anything. A first try did not wait, and failed the test: `Follow` returns before a name has claimed its share.

That left the shares of other processes, and partitions that were down, since only a claim told a name's position. `CHANGES.POSITION` now tells it to anyone. After each restart or failover of Redis, every process compares all partitions before it writes, until one has noted in Redis that they agree. Nodes of earlier releases lack the command, and only the first fix covers their partitions.

**Test.** The same, which now writes to another partition while the way back is stopped; and `TestAWayBackWritesNothingAfterALossThatItsShareDoesNotShow`.

**Cost.** If a partition is down, a run starts 2 s later. If Redis has just restarted or failed over too, the way back waits for that partition.
