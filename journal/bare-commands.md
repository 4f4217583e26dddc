# Bare commands across slots

## The problem

A gateway ran a bare `MSET`, `DEL` or `UNLINK` as one request for each slot, so it tore. So did an `MGET`, `EXISTS` or `TOUCH` that was wide, or late in a slow pipeline.
[Three attempts](bugs/bare-commands-across-slots-tore.md) made them transactions, and were undone. Two things had to change first:

- **Many connections on the same keys** took two syncs each, one after another. [Shared loans](shared-loans.md) end that, on the nodes.
- **One connection's pipeline** ran one transaction at a time, and outlasted its client's timeout. That is this page's subject.

The loads that broke those attempts were first made into simulated tests (`gateway/bare_loads_test.go`). With bare commands as transactions and bundles, but no shared loans, they failed as they had for the testers:

| Load, with syncs of 1 or 2 ms | Without shared loans |
|---|---|
| 400 connections send one `DEL` three times a second | 622 of 1,027 refused |
| 200 send it with no pauses | Nearly all refused |
| 360 `MSET` three keys while all nodes pause three times | Over half failed |
| 20 pipelines of 100 × (`BLPOP`, `INCR`, `DEL`) | 10.3 s |
| 200 send `MSET` of three of six keys | A median of 1.4 s |

With shared loans none gets an error.

## Pipelines

| Option | Verdict |
|---|---|
| Run in parts once a pipeline is slow | It is the bug. It stays only for clusters at level 4. |
| Several transactions in flight in one lane, which the home runs by their numbers | A later one would hold loans while it waits for an earlier, against the rule that prevents deadlock. Reads would need numbers, and so loans. Only reasoned about. |
| Gather commands at the gateway while an earlier one is under way | Those would be started but in no queue, with timeouts and a line of their own, and would pass no window. Only reasoned about. |
| **Bundles:** a bare command that starts takes along what is already behind it in the input, as one `MULTI` | Chosen. It adds no wait and no state between rounds, and nodes need nothing new. |

The first member's request carries the bundle, so numbers, take-backs and doubts are a transaction's. The idea had been dismissed before because 64 partitions hold only three `MSET`s of 20 keys. That limit is now lifted for bare commands and their bundles.

**Who joins.** A member of a bundle that writes borrows its keys, even if it only reads them. So in a pipeline's first 50 ms, reads join only reads and writes only writes, and a plain command joins only if it would otherwise wait.
After that everything on keys joins, up to 64 plain commands in a row. To let plain commands pass an open bundle would not do: in `INCR c1`, `MGET c1 x`, `INCR c2`, … each `MGET` would wait for the `INCR` before it.
Pops and scripts never join. A pop's reply may be the only copy of its element, and a script's values travel.

**A refusal is for the whole,** as when one key is too long or one lender is full. The members are then sent one by one, so each gets its own answer. An outage fails them all, but a command joins only while its partitions answer.

**Width.** At first a bundle was bounded only by its 4,096 arguments. 50 pipelines of 100 random `MSET`s were then refused as an overload, at 2,700 a second. Each bundle had 300 of 100,000 keys, so it was likely to meet several others, and they took turns.
A worker's bundles now share a width of 1,024 partitions. That load then had no error in five runs, at 3,500 to 4,800 a second.

**Fuller bundles did not help.** A loan for each partition is most of the cost, so a bundle that already has most partitions should take more members nearly free. [A patch](patches/fuller-bundles.patch) read ahead, and let members pass the round's limit.
Pipelines of 1,000 `MSET`s of 20 keys got 486 and 491 a second, against 315 and 426, which is within the noise. Input that is read ahead stays in blocks that the parser does not see, so the bundles probably hardly grew. That is the place to start again.

## The home

Loans are shared only by one home, so workers and gateways should choose alike. A slot within a quarter of the hottest now counts as equal to it.

| Among equals | Result |
|---|---|
| The lowest slot, for all transactions | Heat is counted by slot, so `MSET a 1 {b}17 …` lent the hot key `a` to a slot of cold keys. Without shared loans that was refused as an overload. |
| The first that the command names, for all | Applications agree, since they run the same code. But 200 connections with `MSET` of three of six keys had six homes, and a median of 249 ms. |
| **The first, but the lowest for a bare write** | Chosen. That load is under 200 ms. |

**A home that is out.** A write in doubt holds up its connection's commands on all its partitions, as P8 demands. To choose another home would avoid the doubt, but would lend the hot key to hundreds of homes whenever its partition was slow.
So a bare write is only held back, unsent, while the gateway knows that its home is out. One that is sent as the outage begins is still in doubt (`TestKnownIssueABareWriteInDoubtHoldsUpItsHealthyPartitions`).

**A late start.** In one simulated run a bundle waited 1.5 s behind its connection's transaction, which had met a fault, and was then refused after the 180 ms that were left. A transaction that starts behind commands which were served now gets a third of the timeout.

## Checking

The checker takes a bare command apart by slot, and at level 5 puts every one together again as it does a transaction (`check/spread.go`). A client cannot tell which calls were bundled, and its search gave each write one step of the stream.
So it notes which calls may have been: a bare command, and what is pipelined behind it (`check/bundles.go`). Only those may share a step, with no other connection's call between them. A read between two writes of its run that may share a step may have seen a state that no stream shows. The order across partitions then places it only by those two writes, for that slot.

A second reader found the first rules too loose, and eight cases in `bundles_test.go` passed that now fail. A run began even at level 4, or at a command on one slot. Any call behind a write of its run was left out of that order, so a torn `MGET` passed. And a shared run could list any partitions, where it may now list only its neighbours'.
A read next to a write that has no mark, such as `DEL`, is still taken to be amid a step if its run has writes on both sides of it.

## What it costs

`valkey-benchmark` for 4 s, against `baton up --nodes 3` with 1,024 partitions, and 100,000 keys. Nodes, gateway and load shared four cores of a machine that was busy and got busier, so compare the runs of a pair. The two programs took turns.

| Commands a second | e4f9a9eb | 84f2e49a |
|---|--:|--:|
| `MSET` of 3 random keys, 1 connection | 263, 161, 127 | 136, 93, 36 |
| The same, 50 connections | 7,859, 5,755, 4,025 | 3,671, 1,882, 2,218 |
| The same, with pipelines of 100 | 51,666, 36,584, 35,857 | 4,765, 4,271, 3,503 |
| `MSET` of 20, 50 connections | 3,904, 2,923, 2,192 | 1,044, 674, 537 |
| `MSET` of 20, 1 connection, pipelines of 16 | 3,053, 1,284, 1,340 | 470, 343, 248 |
| The same, pipelines of 1,000 | 7,672, 5,060, 5,579 | 695, 553, 514 |
| `MSET` of 3 of the same 6 keys, 200 connections | 21,573, 12,283, 11,043 | 1,499, 1,235, 732 |
| `DEL` of the same 3 keys, 50 connections | 16,202, 7,683, 4,877 | 3,799, 2,061, 1,901 |
| **Checkouts on two hot keys,** 200 connections | Refused as an overload, in all three | 4,688, 3,395, 3,469 |
| `MGET` of 50 seats, 1 connection | 497, 156, 119 | 587, 483, 102 |
| The same, 50 connections | 1,657, 896, 895 | 1,426, 1,306, 756 |
| The same, 8 with pipelines of 16 | 1,192, 685, 1,118 | 6,591, 4,346, 2,922 |

The checkout is a script that sets a random cart and increments two fixed keys. The benchmark stops at its first error. In one earlier pair of runs the old program had none, and served 490 a second against 5,977. The new one had no error in any row.

So an `MSET` of random keys is 2 to 4 times slower, and about 10 times in deep pipelines, where its parts used to share everything. Each key in a partition of its own now takes two records and four messages, where it took one and two.
An `MGET` of 50 seats shows no change beyond the noise, which was as large as a factor of four. In pipelines it is faster.
