# Under steady contention, few transactions across partitions commit

**Found by** an independent tester of the core (a model).

**How it showed.** With no fault and syncs of 60 ms, 24 clients sent transactions on the same two keys. About 96% got `UNAVAILABLE`, and far fewer committed than with 6 clients. So it was with 48 clients and 30 ms. No answer is wrong.

**Cause,** from the code. Turns go to the oldest, so once there is a [backlog](backlog-of-transactions-after-a-restart.md) each goes to one that is about to be taken back, and its syncs are wasted. A gateway refuses early only when a crowd waits for a window, which starts with room for 64.

**Tried.** Both builds act when a transaction is taken back while all its partitions are saving. These are commits a second on three real nodes, with syncs of 60 ms, in single runs:

| Build | 6 clients | 24 clients |
|---|--:|--:|
| Unchanged, twice | 4.0, 4.2 | 0.4, 0.7 |
| Those on the same slots that are within a third of the timeout of being taken back go with it | 4.0 | 1.3 |
| The home's window narrows, and those that wait for it are refused after a quarter of the timeout, which keeps it narrow | 4.2 | 4.4 |

The second ends the collapse, also at 30 ms, where 48 clients got 10.2. But it refused one of the 6 clients' 22 transactions, which the unchanged build did not, and the window is shared with transactions on other keys. There was no time to trace that or to run the simulator, so it is left out.

**Fix.** [Shared loans](../shared-loans.md), from format level 5. A lent value that is too large to share still has the bug.

**Test.** `TestSteadyContentionOnSlowDisksLetsAllTransactionsCommit`. All 300 commit, with syncs of 60 ms.
