# A burst of transactions gets `OOM` though more would fit

**Found by** a run of [the scripted tests under other seeds](tests-that-held-under-one-seed.md). **Open.** Of 20 transactions at once on a node with room for four, two are written. `TestKnownIssueABurstOfLoansIsRefusedThoughThereIsRoom` shows it.

**Cause.** One that is under way takes its room twice, as a loan and as a debt. The node then counts as full, and tells its peers so.

**Tried,** in [a patch](../patches/loans-wait-for-room.patch). Only that test and `TestOpenLoansDoNotCountOnTheSameRoom` have run on it.

| Build | Written |
|---|--:|
| A lender waits up to 250 ms, or 600, while only loans and debts keep its node full | 2 |
| That, and a node does not count those when it says whether it is full | At least 3 on every network of the test, and 5 on the last |

So the rest are refused by the node's word that it is full. By a reading, that also explains the one seed in which all 20 `COPY`s were refused.

**Why it is not applied.** Other writes could then take the room that is reserved for returns, which [cannot be refused](returns-passed-the-memory-limit.md). The node could pass its limit by all that is reserved, for the sake of a few writes just below it.
