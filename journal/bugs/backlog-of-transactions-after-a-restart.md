# Contending transactions timed out after a short restart

A restart of 0.6 s was an outage of about 1.6 s, which left 0.2 s of a gateway's timeout. Writes that have waited share their syncs.
Transactions that borrow the same key cannot: each holds it from its loan to its return, so the last of a backlog get `UNKNOWN` or `UNAVAILABLE`. No answer is wrong.

The simulator found it as `P8 answered`, in seed 17 of `transactions` and seed 27 of `queues`, on e7f2a525 with the workload of b6222959. Transactions ended 50 to 80 ms apart, which looked like the home's 50 ms of patience or the 40 ms for which a track waits for a loan.
A log of each step showed neither: the loan, the commit and the return each took 10 to 30 ms. Both seeds have the slowest machines that the simulator makes. Some disks sync in 8 ms, and one call in five is preempted for up to 8 ms.
The second guess, the disks alone, was wrong too. Here each cause is taken away as the outage ends. The times are the mean to save a commit in the next 0.5 s, in simulated time:

| Left in | Seed 17 | Seed 27 |
|---|---|---|
| Slow disks | 15 ms, passes | 13 ms, passes |
| Preemption | 20 ms, fails | 8 ms, passes |
| Neither | 1 ms, passes | 1 ms, passes |

`TestContendingTransactionsOutlastAShortRestart` showed it with 32 connections and syncs of 8 ms. With syncs of 0.5 ms none fails.

Half of the outage was the 0.8 s for which a restarted node waited before it voted. Only candidates of format level 3 need that, so from level 4 it is gone, and the backlog has five times as long.
A lender could instead lend a key once to all of a home's waiting transactions. That was not built: it changes the commit protocol, and helps only those that share a home. So the last of a long enough backlog still fail, but they are now [refused, and not in doubt](crossings-passed-no-window.md).

That passed the test's three seeds at first, by luck. Forty showed two more causes. Times are simulated.

| | Seeds that fail | The last answer, ms | The same with no fault |
|---|--:|--:|--:|
| With no wait before voting | 11 | 1,403 to the timeout | 738 to 1,043 |
| And no loan for an attempt whose home has moved, as it does back to its planned node | 0 | 1,403 to 1,790 | the same |
| And each loan logged in the same round as the return before it, which mostly saves a sync | 0 | 1,322 to 1,618 | 656 to 876 |

Two things had relied on the wait by accident:

- A voter that had to replace its Raft log on a full disk waited for room for a new file, for ever. A quicker election made that likelier, and it left three full nodes with no controller. It now appends the snapshot to the file's reserve.
- Gateways used the time to tell restarted nodes of their subscribers. Now only the commands that count subscribers wait for that.

**Still open** (`TestKnownIssueALargeBacklogOfContendingTransactionsTimesOut`). Of 150 such transactions with syncs of 8 ms, 69 to 85 are refused, on three seeds. We tried letting them wait, by a timeout of 30 s: all succeed, but the last after 3.2 to 4.3 s, which would break P8 at the default.
No tuning can close that gap. Each holds the key for two syncs, which makes 2.4 s with nothing else counted. It needs the shared loan above.
