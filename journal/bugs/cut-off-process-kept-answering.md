# A consumer that was cut off went on owning its partitions

**Found by** an independent tester who built a shop on Baton (a model).

**How it showed.** One of two indexers was cut off, and 100 orders passed from Ada to Bob. After 40 s a search of both gave 22 to 43 of them as Ada's too.

**Cause.** A claim ended only on word from a node. A partition also stayed built, so a process that came back answered for it before it had caught up.

**Fix.** `OwnsPartition` is false once the last heartbeat that arrived was sent 3 s ago, which is when the member list drops the process. The next heartbeat to arrive reopens each built partition, and that counts as built again once the caller has what was saved by then. `Owns` is unchanged: a sink drops events by it, and nobody else may be there to get them.

**Test.** `TestACutOffProcessOwnsNothingUntilItHasCaughtUp`.

**Cost.** In an outage of the whole cluster, no process answers after 3 s, where all answered from their last state.
