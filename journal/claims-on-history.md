# The claims on history have one order

## The problem

A trim had one rule, the budget, and two exceptions that were written into it: `hold-history` and a full disk. Three things went wrong with that.

- The default budget of 8 GiB dropped what a named consumer had not read after an estimated 17 minutes at peak, with most of the disk free. The cure on offer, `hold-history`, turns an idle consumer into refused writes.
- A full disk refused writes while gigabytes of history sat inside their budget.
- A move of a large, busy partition started again and again, because the records after its snapshot were trimmed while the snapshot was on its way.

Each wanted one more exception, and so did the [limit on age](history-age.md), which came later.

## The choice

Copies only say who would miss a segment: a named consumer, a fill, a restart. The keeper works out the strongest claim against it, and trims if that outranks them all. `keeper/trim.go` has the order.

- **A set budget outranks named consumers, and the default does not.** An operator who wrote a number meant it. A default is our guess, and should not cost anyone data.
- **The standby outranks a set budget,** since [its unread changes may be the only copy](bugs/a-budget-trimmed-a-promotions-lost-writes.md).
- **The disk outranks both budgets.** Refusing writes stops every application, while a trim costs a consumer one snapshot. Trimming starts a journal's size before writes would be refused. It stops at half the size of the data, below which each checkpoint would rewrite every snapshot.
- **History past the budget spares a twentieth of the disk,** so that a forgotten name does not starve other programs. History inside the budget does not, since a twentieth of a large shared disk may never be free.
- **A fill outranks a set budget, up to four times it.** Without a bound a slow fill would make the budget meaningless. While history is kept for a fill, the source tells it to hurry, and it drops the gentle pace of a move.
- **Subscribers outrank a set budget for 7 s,** since they have no snapshot to fall back on, and [would be closed](bugs/stale-place-closed-subscribers.md).

We considered giving a fill its records live and buffering them on the new node. That needs no room on the source, but it is a second log with its own crash states. The pin is about 30 lines.

## Figures

A move of a partition with 1.2 GB of keys that takes 45 MB/s, with `--history-budget 256MiB` and so a budget of about 600 MiB. Two real nodes on a busy 32-core machine, one run each.

| | Before | After |
|---|---|---|
| Snapshots fetched | 4, and not done after 75 s | 1, done after 21 s |
| Most history on a node | 719 MiB | 920 MiB |

The pin and the hurrying were measured only together.

## Checking a cause

A trim logs its cause. The simulator measures the same moment from outside the node: the size of its history files, whether its disk was short, whether any disk has been lost and whether a well peer
holds the record. The checker's rule `P1 trim` fails a cause that did not hold, and a stream that is told `trimmed` with no such trim behind it. Two planted bugs, a trim at half the budget and a search
that asks nobody, are caught by the third and the first seed.

The rule does not check the order of the claims, since a replica may learn of a commit after it trims. `TestTheStrongestClaimOnHistoryDecides` does.

Real processes cannot be measured at the moment of a trim. The test cluster follows each node's log, measures its folder within 50 ms, and adds back the files that the log says were removed since.
That can only overstate the history, by what was written meanwhile. In 35 s of faults with a budget of 1 MiB, `baton-faults run` passed with 1,027 trims, and found 1,141 violations with the trim at half the budget planted.
It cannot see whether a peer held a lost record, so after a wiped or damaged disk it accepts any loss.

`baton-faults record` knows no nodes' folders. It polls the status, in which each node says how far it has trimmed each partition for each cause, with its figures at the last such trim. A cause that those do not bear out fails the rule, as does a `trimmed` for a change that no node has given up.
A change's age is bounded by the last poll that lacked it. The first version had only a node's last trim, so one trim excused every partition, and the check of age could not fail.
It is still weaker in two ways: sizes are the node's own figures, and changes from before the record are not judged.

The simulator first asked a node with a damaged disk how large its history was, since the node counts a file that was cut short at its full size. A node at a new address trims before it can be asked, and one seed in 1,500 failed for that.
The simulator now remembers the sizes itself.

## A test that hardly needed the pin

`TestAFillIsNotTrimmedAway` was thought to fail on other seeds. Of 24, the 7 that did had sockets of 2 KiB, through which the snapshot could not come in the 10 s allowed. Worse was what we found beside that: with the pin taken out, 17 of the 24 still passed,
because the snapshot came before the budget was used up. The link now stays slow until twice the budget has been written. All 24 pass with the pin, and none without.

## A budget that flickered

The test of the fill failed once the simulator began to treat ordinary writes as long ones. A copy whose keys were lent to a long command reported a size of zero, so for that pass the budget fell from half the data to the bare setting,
and the margin for the fill with it. That had always been so: a partition with a busy script lost its share of the budget. A copy now reports the size that it last had.
