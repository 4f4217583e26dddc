# A killed connection stayed open if it had ever consumed

**Found by** an independent tester of odd input (a model), at 4f054195.

**How it showed.** A gateway's connection had once sent `CHANGES.CONSUME`. `CLIENT KILL` met it during a `SUBSCRIBE`, and it stayed open and silent, in 9 of 9 runs.

**Cause.** A closing connection waits for a consumer's call, and took "has a consumer, and is busy" for one. Here the subscription had made it busy, and its answer could no longer come.

**Fix.** A call has a flag of its own. Handovers and restores, which made the same guess, use it too.

**Test.** `TestAConnectionThatHasConsumedIsClosedIfKilledAsItSubscribes`.
