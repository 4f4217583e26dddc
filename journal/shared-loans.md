# Shared loans

## The problem

A lent key served one transaction in two syncs, where plain writes share theirs. So two hot keys gave a few hundred checkouts a second, [collapsed on slow disks](bugs/steady-contention-lets-few-transactions-commit.md),
and defeated [three attempts](bugs/bare-commands-across-slots-tore.md) to make a bare `MSET` or `DEL` atomic.

## The options

Only the last was built. The others were reasoned about.

| Design | Why it lost |
|---|---|
| One loan record, many commits and returns | A loan would end apart from its returns, and remember the last that it had taken. Restores, `recover` and snapshots all rest on one loan, one commit, one return. |
| The home joins those that wait into one record | The cheapest. But streams would show other clients' checkouts as one transaction, a record would need many outcomes, and one member's refusal would undo all. |
| The lender tries each on top of the last one's trial | The home would have to commit in the lender's order, two lenders would have to agree on it, and one that is dropped would drop all behind it. |
| The home keeps the key's latest value | No replay, but a cache with its own memory, and its own rule for when the lender's value is newer. |
| The lender tells the last commit that it has taken | One number in place of a list, but it means nothing across epochs and recoveries. |
| Send all contended writes to one home | It needs no turns between homes, but that partition's outage would spread to all. |
| **Loans that overlap** | Each transaction keeps its three records. Only the lock and the order of returns are new. |

## The rules

1. A loan is shared only if it meets contention, has no watch, and its values are small and not due. The lender then tries nothing, and sends the values. A transaction that meets nobody runs as before.
2. Only one home's shared loans overlap, within one epoch of the home and one of the lender. A key is locked until the last has ended.
3. The grant lists the loans that are open on its keys. The home replays the changes of those, and of later loans, that it has committed. It goes back only to the last change that replaces a whole key, so a blind write replays one.
4. Each share names the loan of the home's last shared debt to that lender, and its return waits for that loan to end. The name is in the commit's record, so it outlives a failover and a restore.
5. A key closes to newcomers once anybody waits for it, but not before its first loan has ended. With a rival always in line, it would otherwise serve one at a time.
6. A home's transactions that wait for their turn take ages in a row, and so get one turn together.

A [connection's pipeline](bugs/bare-commands-across-slots-tore.md) needs nothing of the nodes: its gateway sends a run of commands as one transaction. Ordering them by their numbers would have cost a loan for each key of each.

## What each gains

Three nodes with 1,024 partitions, a gateway and `valkey-benchmark` shared four cores of a busy machine. The programs took turns. A script increments the same two keys:

| | e4f9a9eb | cdf01da3 |
|---|--:|--:|
| One connection, a second | 73, 203, 62 | 81, 133, 50 |
| 100 connections, a second | The benchmark stopped early each time, after 150 to 1,038 of 1,500 | 4,606, 4,541, 2,922 |
| Their p99, ms | | 62, 49, 68 |
| `DEL` of 10,000 keys, ms: the range of nine | 125 to 231, in parts | 91 to 192, atomic |

The disk's syncs varied threefold, which the first row shows. The rest is in simulated time, with syncs of 2 ms, two gateways and 8 partitions. These are the commands that began in one second:

| Load | With all | Without rule 6 | With [stakes dropped early](bugs/a-turn-ended-as-it-came.md) |
|---|--:|--:|--:|
| 200 clients `DEL` the same three keys | 14,398 | 12,317 | 10,059 |
| 200 `MSET` three of 6 | 3,239 | 499 | 3,313 |
| 200 `MSET` three of 60 | 1,629 | 1,078 | 1,562 |
| 50 `MSET` fifty of 300 | 1,151 | 210 | 1,184 |

## How it was checked

A model of one key, three transactions, a plain write and two role changes, which may cut any unsaved tail, has 18,305,900 states. In none does a return meet another value than its commit ran on.
Each of eight flaws fails it: no replay of listed loans, or of later ones; replay of all; forgetting a debt once it is repaid; no order of returns; sharing across the home's epochs, or the lender's; an attempt that outlasts its epoch.
It has no second lender, no waiting and no forced recovery. The simulator has those, and catches the planted bugs of `bugs_sharing.go` that give wrong answers.

## Wrong guesses

- **The unsettled debts are enough to replay from.** A debt can be repaid and settled while an older attempt still waits for another lender. So an attempt keeps those that were unpaid at its start, and all since.
- **A new active can work out the order of returns from its debts.** It cannot tell which were shared, and an unshared one that was taken early would break the chain.
- **Gateways must agree on the home.** With rule 6 that only makes it faster.
- **Rule 6 does nothing.** Its first test passed without it. Stakes were being dropped as their turn came, so they kept little order at all.
- **Losing a transaction that changed one partition tears nothing.** The next may build on its changes. So `recover` asks about any shared part, and a return that does not fit after a recovery ends its loan with no changes.
- **A wide transaction costs only its keys.** Each return lists all the partitions that changed. Parsing that took 28% of a node's time under `MSET`s of 850 partitions, so only streams now do. The bytes still grow with the square, so 4,096 partitions is the limit.

## Limits that remain

- A lent key of over 64 KiB, a lender with a watched key, and a cluster at level 4 serve one transaction at a time, as before.
- A command on a shared key waits for up to four syncs, where it waited for two. While it waits for the later loans, its partition makes no new ones.
- A key has at most 256 loans, since each transaction replays those before it.
- Many homes that want each other's keys at random still mostly take turns: see three of 60, above.
