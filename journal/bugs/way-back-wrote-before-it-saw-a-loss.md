# A way back wrote to a Redis that had lost changes, and then ended

**Found by** repeating `TestTheWayBackNoticesEveryLossInRedis`, which failed when a stop came between a batch and its place.

**How it showed.** Redis came back with an old snapshot while the way back was stopped. The next run wrote new changes to it for up to 2 s, and then said that it had left Redis as it was.

**Cause.** Redis loses its places together with the changes, so only the name's positions show such a loss. They were compared for each partition that brought a change, and for the rest at the first audit.

**Fix.** A run waits for its claims, and compares them all before it applies anything. A first try did not wait, and failed the test: `Follow` returns before a name has claimed its share.

**Test.** The same, which now writes to another partition while the way back is stopped.

**Cost.** If a partition is down, a run starts 2 s later. A loss that only such a partition shows is still found after others have been written.

**What is left.** A process compares only its own share, since only a claim tells a name's position. Of two that started together, one wrote before the loss was found in 5 runs of 11. A fix needs a way to read the positions without claiming them. The case is `shared_way_back_writes_after_a_loss`.
