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

A seeded test with skewed clocks checks that cuts which were torn come out whole. One case is not checked: a settlement that was itself trimmed, within the clocks' difference of the moment.

## A forced recovery

It gives up the end of a log, and only rolling healthy partitions back could close that. So it asks. Asking at every recovery would have broken the scripts of users who have no such transactions, so it asks only if it finds a torn one.
It reads the end of each kept copy, and then every other log from a minute before that. A commit whose loan is lost, a settled one whose loan is still open, and a return whose commit is lost are each a tear.

It cannot see a transaction whose records are all trimmed or lost. It looks before it asks, and so can miss a debt that is settled while the operator thinks, by a node that is only cut off.
