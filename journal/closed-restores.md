# Restores and recoveries that meet a transaction across partitions

**The problem.** Such a transaction is several records: a loan in each lender, a commit at its home, a return in each lender, and a settlement. Whatever cuts the logs can cut between those.

A cut is **closed** if each commit in it has its loans, each return its commit, and each settlement its returns. The restored cluster then needs no special code. A loan with no debt is void, and a debt is paid again, as after a failover.

## Marks

Each of those records is caused only by saved ones, and waits out a pause as a write does. So a [mark](marks.md) is closed. A backup only had to keep the ledger of loans and debts beside each snapshot.

One hole was left. A hold is a sequence, so a trim may drop records that changed no key, and loans are such records. The active now sends the ledger from its snapshot in their place.
That is exact only from the snapshot on, so a mark that is older is taken again. Calling every such trim a gap would have given idle partitions gaps.

`--snapshots-only` cannot be closed, and is refused at the format level that has transactions.

## A time

`--at` with `--from` cuts each log by its own clock.

| Option | |
|---|---|
| Step forward to the causes | It would restore writes from after the moment, which is often just before a mistake. |
| Keep every cause since the backup | About 2.6 GB an hour, at 10,000 transactions a second. |
| Replay all again for each step back | One step can force another, so the passes have no bound. |
| **List the last minute's causes, and keep only the highest of the earlier ones** | Built. Only the partitions that step back are replayed twice. If an earlier cause is missing, the moment is refused. |

A seeded test with skewed clocks checks that cuts which were torn come out whole.

Trimmed records that changed no key leave no effects to list, which an independent tester (a model) showed to matter twice.

| Trimmed | What happened | Now |
|---|---|---|
| The loan of a lender that was only read | The home stepped back to before the commit, however far into the last minute that was. A restore succeeded with 0 of 100 sales. | A step back for a partition that stops at a trim is refused. |
| A settlement | A lender could stop before its return, with no debt left to pay it. This was shown only on made-up logs. | Each lender reads on until its open loans have ended. If a commit is in and its debt is not, the moment is refused. |

Moving the place past the trim would serve more moments, but the times of trimmed records are unknown.

## A forced recovery

It gives up the end of a log, and only rolling healthy partitions back could close that. So it asks. Asking at every recovery would have broken the scripts of users who have no such transactions, so it asks only if it finds a torn one.
It reads the end of each kept copy, and then every other log from a minute before that. A commit whose loan is lost, a settled one whose loan is still open, and a return whose commit is lost are each a tear.

The tester found two more, on real processes.

- **A recovery can also add a part.** An old disk may end in a commit that was abandoned, whose loans are void by now. So each open debt of a kept copy needs its loan still open, or its return.
- **The losses do not show all that changes while the operator thinks.** A missing node came back, served a transaction and died again. So it now looks again before each try, which also covers the wait for the fence.

### When the history is trimmed

At first it could not see a transaction whose records were all trimmed.

| Option | |
|---|---|
| Ask whenever a history is too short | A partition that starts empty needs all history, so nearly every such recovery would ask, even of those who have no such transactions. |
| Keep a flag that a partition has ever had one | One transaction would make every later recovery ask. |
| **Keep each log's latest need in every other partition** | Built. A commit needs its loans, and a return its commit. The ledger keeps them, so snapshots, refills and backups do. It costs 24 bytes of memory for each ordered pair of partitions that have shared a transaction. |

A kept copy that lacks a need has a tear, whatever is trimmed. One case is left in doubt: the copy ends with a loan open, and its home has committed that loan or a later one.
If the debt is still open, or the home's history has the commit or reaches back far enough, that decides it. Otherwise it asks.

A need outlives a recovery that tore it, until the pair's next transaction. So a second recovery of that partition can ask about the same tear again.
