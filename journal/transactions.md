# Transactions across partitions, on the nodes

## The problem

A checkout changes a cart and an event's seats, which never share a slot. Forty kills of an application that did that in two steps left 262 sold seats with no ticket, and 27 with two holders.
The seats are the hottest key in the cluster, and the slowest request at a failover is what matters most. So the hot key must never be locked across a sync, and no role change may wait for a transaction.

## The protocol

One partition, the home, borrows the others' keys, and its one record is the decision. The others were only reasoned about. This one was also searched as a model, before it was built.

| Design | Why it lost |
|---|---|
| Two-phase commit | It locks the hot key too. Ours is its variant in which the coordinator never prepares. |
| Parallel commits | They answer a sync sooner, but lock every participant, and a recovery must question and fence them all. |
| Minitransactions, as in Sinfonia | The writes must be known beforehand, so a script on a hot key would retry without end. The gateway would coordinate, and nobody detects its freeze. |
| Moving keys to the home for good | It breaks routing, and each key's order in the streams. |
| Locks on slots or partitions | By estimate 3% of the slots, or 39% of the partitions, would be locked at 10,000 transactions a second on 60 nodes. |
| Answering once the commit is saved | It is serializable, and would save one sync in three. But a stream that is opened after the answer could lack a part, against P1, and the client's next command on its cart would hold up a gateway's queue. Not built. |

## What was made simpler than planned

| Plan | Built | Why |
|---|---|---|
| Run the job, split its changes, undo it all, and redo the home's | Lent values are guests in the home's store, and are deleted unlogged before the commit | The hot key's changes are made once. |
| A loan's record expires the keys that are due | It has no changes. Expiries go to the home and come back with the return. | The keys at a return are exactly those at the loan, and a stream sees one part. |
| Send a lost request for a loan again | Begin a new attempt | A lender never has to recognise a repeat. |
| Sweeps wait for loans | A flush does, and [a scan's first page](bugs/sweeps-passed-loans.md) in each partition | `DBSIZE` and later pages are not of one moment anyway. |
| A lender that is hot asks to be the home | Only one with large values does, and only if the home's are smaller | The [gateway counts](transactions-at-the-gateway.md) slots, which wastes no attempt. |
| Rewrite `LMOVE` and `SMOVE` as a removal and an addition | The lender tries the removal, and the home runs the real command on a stand-in of one element | Their errors and replies are written once. |
| The courier carries the messages | Each worker has its own connections | The courier is one thread, and its queues are ordered: a request that waits for a loan would block the return that ends it. |

## Wrong guesses

**Refusing a lent key once its home has been silent for a second.** That was to keep the lender's queues moving. The simulator found a gateway that answered `UNAVAILABLE` after 1.1 s of a timeout of 1.8 s, so an outage that it should have hidden came through.
Now such a request waits, and is handed back to its gateway once it has held up the next for 40 ms. At first it was handed back as a slow command is, and the gateway then took the outage for an overload, in 4 seeds of 400. It has its own reason now. One seed in 250 showed that the requests behind it need that reason too, since the first may have been withdrawn.

**`RENAME` adds no data.** That holds within a partition. Across two it filled a node to 169 MiB under a limit of 64.

**A loan that the home still needs can be left alone for 50 ms.** After a lender's failover, its new active asks at once, and the home may drop the attempt a moment later. The next attempt then waits for the orphan. One run's slowest checkout took 82 ms where the others' took 34, which fits that, though it was not traced. After a role change the pauses now start under a millisecond, and double.

**Every epoch drops the attempts.** A failure gives a new epoch to each partition that had a copy there, which is three in four on four nodes. Most keep their active. Nobody else can have called a loan void between two epochs in a row, so the attempts now stay. The model does not cover this. The simulator does.

**A test of starvation needs only many loans.** It passed with the rule taken out, since loans that share a sync end together. With a delay between the nodes and staggered starts, a read of eight keys waited for 1.8 s without the rule, and 17 ms with it.

## Deadlines

The home's clock can be 250 ms from a lender's just after a failover. Passing deadlines as they are could end a life that much early. Passing them as lifetimes would make `PEXPIRETIME` differ from what `PEXPIREAT` was given, in every transaction.
So they move only by what the clocks surely differ: the lender's time at the loan should lie between the home's times at the attempt's start and at the grant's arrival, and the shift is how far outside that it is. While clocks are in step, that is 0. [Times of day](bugs/times-of-day-moved-across-partitions.md) are given and read without it.

## Two hot keys

Before [loans were shared](shared-loans.md), a key that is lent served one transaction in two syncs: about 1,000 a second on four busy cores. At first the end of each loan woke all its borrowers. The lender's processor time for each transaction was 470 µs with 100 waiting, and 1,040 µs with 512.
Now they stand in line by age, and only the first is woken. On a busier machine it was then 790 µs with one, and 890 µs with 100 or 512. So it no longer grows, but no gain in rate was shown.

## Limits that remain

- A script that is too long for a worker waits for its thread with its loans held, for 4 s at most. Taking the thread first would idle it, and the home's keys, for a sync.
- A value that travels is copied whole, a few times on a worker. At 32 MiB that holds the worker up.

## What it costs

`go run ./benchmarks checkouts` at 68783d42, on 32 cores of a virtual AMD EPYC: four nodes on 16 of them, a gateway with four workers, 200,000 keys, and three runs of 2 s. A sync took about 1.3 ms.

| Measure | Three runs | Target |
|---|---|--:|
| A lone checkout, over a lone write | 3.01, 3.05, 3.08 | 3.5 |
| Checkouts on one event, over a one-slot script's rate | 0.61, 0.65, 0.63; 25,000 a second | 0.4 |
| Others' p99, with 5% checkouts at 40,000 operations a second | 1.08, 0.76, 1.21 | 1.1 |
| The slowest request at a kill | 1.27, 1.37, 3.14 | 1.25 |
| The slowest request at a freeze | 1.26, 1.15, 1.46 | 1.25 |

In the third run of each the host was short of cores, by 11 and 42 s of waiting against 1 to 4 s. These figures are from before the two changes about role changes above.

A second series, after those changes, met a host that kept the cores waiting for 32 to 696 s in each run, and shows nothing. Its ratios at a kill were 208, 0.23 and 2.6, and the first had a request of 4.1 s that was not traced. So what the two changes gain is not measured.

A third, at fa669c7f on quiet cores, gave 1.42, 1.44 and 1.42 at a kill, and 1.16, 1.03 and 1.05 at a freeze. The slowest request at a kill was a checkout, at 30 to 36 ms against 21 to 25 for the mix without them.

A fourth, at 226f1c32, had four rounds in each of three runs, whose cores waited for 0.7 to 2.8 s. The slowest request at a kill was 1.21, 1.21 and 1.34: 22 ms against 17 or 18. Both had fallen since the third, and no one change was isolated.
Others' p99 was 1.31, 1.57 and 1.20: 6.8 to 8.6 ms against 5.2 to 6.2. [The cause](#what-slows-the-others) is their load.

**With no such transactions** the cost is too small for runs in turn to show. On a busy machine, the first version ran the on-sale at 0.93 to 0.97 of the commit before it, in four pairs. It looked at the loans at each save, in a cache line that was otherwise cold, which it no longer does.
Later, against a build with its tests on the plain path compiled out, four pairs gave 1.00, 0.99, 0.83 and 0.65. The machine's load was not controlled, so that is no proof of 0.99.
Now both builds run at once on the same cores, and operations are counted for each second of the nodes' and the gateway's processor time. Three runs of four pairs gave 1.00, 0.99 and 0.98.
The twelve pairs have a mean of 0.998, with a standard error of 0.01. Whichever cluster started first was about 2.5% slower, so they take turns at that. No cost shows, but one of 2% is not ruled out.

**The limit at a failure.** A write that meets a failover needs one sync after it, and a checkout three. At 2 ms each under load, that adds 4 ms to a kill's 20, so the ratio cannot be below about 1.2 while the client waits for the returns. The fourth series added 3.8, 3.9 and 5.6 ms. Each gain in failover raises the ratio.

On four busy cores with one worker a node, a checkout on a hot event took 47 µs of its home's node and 19 of each other, against 14 and 4 for the script in one slot. The profile is flat: the script itself is a sixth of it.

### At 5f306534

[Performance](figures-of-v0.4.md#transactions-across-partitions) has the commands. The cores waited for the host for 51, 25 and 6 s.

| Measure | Three runs | With, and without | Target |
|---|---|---|--:|
| No such transactions | 1.00, 0.99, 0.98 | Twelve pairs: a mean of 0.991, from 0.94 to 1.05 | 0.99 |
| A lone checkout | 3.05, 3.00, 2.92 | 3.6 to 3.8 ms, and 1.2 | 3.5 |
| One hot event | **0.39, 0.40, 0.38** | 27,000 to 28,000 a second, and 67,000 to 73,000 | 0.4 |
| A kill | **1.90, 1.57, 1.76** | 30 to 32 ms, and 16 to 20; the worst turns took 45 and 22 | 1.25 |
| A freeze | 1.17, 1.10, 1.14 | 63 to 66 ms, and 54 to 60; the worst turns took 76 and 73 | 1.25 |

Two ratios were worse than before. To tell the code from the host, 226f1c32 took turns with 5f306534 under the latter's benchmark. A run had one round on the hot event and four of kills.

| | 226f1c32 | 5f306534 |
|---|--:|--:|
| One hot event | 0.39, 0.37, 0.36 | 0.37, 0.37, 0.35 |
| Its checkouts, thousands a second | 24.7, 22.6, 24.4 | 23.3, 24.6, 25.8 |
| A kill | 1.22, 1.24, 1.61 | 1.74, 1.56, 1.66 |
| The slowest request with checkouts, ms: median and range of twelve kills | 26 (22 to 87) | 31 (19 to 48) |
| Those over 35 ms | 1 | 5 |
| The slowest without checkouts | 18 (16 to 33) | 20 (15 to 28) |
| The cores waited, s | 24, 2, 1 | 16, 3, 6 |

The hot event is the same in both. Its checkouts are as fast as in the first series, so the ratio fell from 0.63 because the script in one slot now runs faster.
At a kill, the slowest request was a checkout every time. The newer code looks about 5 ms slower, but the ranges overlap.

The suspect is c1f9d8a3, which opens an epoch in one round trip. The commit before it (a7af6fc1) took turns with the one after it (36e85412). Their ratios at a kill were 1.07, 1.75 and 1.24, and then 0.98, 1.88 and 3.37.
The cores waited for 82 to 130 s and for 17 to 138 s, so that settles nothing. But twice in the quietest run of 36e85412 a checkout took about 80 ms, while no other request took over 22. That was not traced.

## What slows the others

The suspect was a command that meets a lent key, and holds up its partition's queue. That was wrong.
`checkouts --cases causes` ran these loads in turn on the cluster above, at 841c7c57 and 40,000 operations a second. Each of three runs gives the median of three turns of 3 s. The cores waited for the host for 3 to 6 s in a run.

| Checkouts | Busy cores | Write p50, ms | Write p99, ms | Over the first row |
|---|--:|--:|--:|--:|
| None | 11.1 | 1.55 | 7.3, 5.6, 6.5 | |
| The same script in one slot | 11.1 | 1.57 | 7.7, 6.2, 7.8 | 1.05, 1.09, 1.20 |
| Across partitions, of carts that nobody else uses | 11.8 | 1.61 | 7.8, 7.1, 8.7 | 1.07, 1.25, 1.34 |
| **The real ones** | 11.8 | 1.63 | 8.0, 6.3, 8.0 | 1.09, 1.12, 1.23 |
| None, at 1.25 times the rate | 11.8 | 1.63 | 9.5, 7.7, 8.5 | 1.30, 1.37, 1.30 |
| None, at 1.6 times | 12.7 | 1.67 | 12.2, 13.7, 11.3 | 1.68, 2.43, 1.74 |

Locks cost nothing that shows, since loans of idle carts are no kinder. Checkouts add 0.7 cores, and plain requests that add as much raise the p99 further.
The reads' p99 is within 0.8 ms of the writes' in every row, so the tail is made of stalls that all requests share. What stalls was not traced, but it is not the load's own threads: they were 3 ms late in under a tenth of the slow moments.

| Tried, at f050c433 | The ratio in three runs | p99 with checkouts, ms |
|---|--:|--:|
| No change | 0.95, 1.34, 0.99 | 7.2, 7.7, 6.1 |
| Settling debts after 9 s in place of 0.2, and reviewing desks a tenth as often | 1.13, 1.15, 1.09 | 6.4, 6.5, 5.9 |
| Two workers on a node's four cores | 0.96, 1.10, 1.27 | 5.6, 5.5, 6.3 |
| No garbage collection in the load | 1.08, 1.01, 0.90 | 6.5, 5.3, 5.7 |

The first run waited for the host for 40 s, and the others for under 2. No ratio stands clear of the noise, so nothing was kept. The commit "Try settling debts late" has that code.
The six runs of unchanged code have a median of 1.11, from 0.95 to 1.34. So the target of 1.1 is about reached, and not shown to be met.

**The limit.** A checkout saves three records in turn, where the mix's average request saves 0.3. So a twentieth of checkouts makes 45% more records, and at this rate few share a packet or a sync.
Any protocol needs one record on each partition, and so could save at most half of the 0.7 cores. That is about 0.05 of the ratio, and the script in one slot measures 1.09 already.
