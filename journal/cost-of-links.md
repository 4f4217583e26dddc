# What a node pays for many gateways

## The problem

`scripts/cost` and `benchmarks onsale` have one to three links to a node. A profile of seven nodes with 60 links each, at 100,000 operations a second for each node, showed costs that neither has. They are cache misses and allocations, and take few instructions.

| Share of a node's time | | Cause |
|---|--:|---|
| Noting replies in the table of ids | 4.9% | A copy kept four recent ids at hand, of 60. A Go map, the requester and its replies were then five misses in a row, and replicas prefetched none. |
| Putting answers into sheaves | 4.5% | Each link had spare sheaves of its own, which were cold, and were dropped every 100 ms and grown again. |
| A replica's segment of keys | 1.0% | It was read as soon as it was found. |

## What was built

- **Ids are in an open-addressed table,** whose slot can be prefetched. A replica takes each step for all of a row's records before the next. Users' names are interned, since comparing one was another miss.
- **A worker's links share their spare sheaves,** so the next to be filled has just been emptied. Turns are numbered for the whole worker, or a track could take another link's sheaf for its own.
- **Replicas prefetch a group's segments** before its slots.

The counts of instructions are within 0.5% of what they were.

## What each gains

Three nodes of two workers shared six cores of a quiet machine, with folders in memory. A gateway of 24 workers had cores of its own, and carried the full on-sale on 256 pipelines of 32 for 5 s. The builds were f67bd0f7 with and without the three changes, in turn, and every answer was checked.

| Three runs | Without | With | Ratio in each turn |
|---|---|---|---|
| Thousands of operations a second | 577, 694, 765 | 636, 760, 809 | 1.10, 1.10, 1.06 |
| The nodes' µs for an operation | 8.6, 7.6, 7.3 | 7.8, 7.0, 6.9 | 0.90, 0.92, 0.95 |

The changes were not timed apart. These are the median shares of their functions in those runs' profiles.

| Share of the nodes' time | Without | With |
|---|--:|--:|
| Ids, with their prefetching | 6.1% | 3.7% |
| Putting answers into sheaves, and giving them | 7.3% | 4.8% |
| The collector's background work | 2.4% | 1.1% |
| Replicas' looking ahead | 1.4% | 1.5% |

So ids and sheaves gain about the same, and **prefetching segments shows no gain here.** With 200 keys a partition has one segment. It was aimed at the fleet's profile, which has not been taken again. We expect little from any of this with one to three links, and did not measure that.

## What did not pay

These ran in the same sitting, three times each.

| Design | Thousands a second, without | With |
|---|---|---|
| [Prefetching about 8 lines for a direct glance, not 18](patches/less-prefetching-for-glances.patch), and only its lock for writing: direct pipelines on three nodes | 518, 565, 653 | 514, 569, 659 |
| The same, with the 24 workers | 636, 760, 809 | 644, 759, 814 |
| The same, on a lone node | 935, 1,006, 1,035 | 987, 1,017, 1,059 |
| A new `packaging/baton.pgo`, taken on a crowded machine, in place of the old one: `benchmarks onsale`, pipelines | 415, 444, 480 | 405, 416, 491 |

A build with no profile served 369, 440 and 474 in that last case. Prefetches were 9% of a lone node's profile, and we took that for waste. Probably only those of the lines that are needed stall.

## Not built

| Design | Why not |
|---|---|
| A gate that remembers which frame it has awaited, and skips the lock | It can lose a wake-up. A disturbed copy wakes a frame's waiters after it has raised the counter, and a link that renews its watch in between would not await the frame again. |
| Replies stored within the requester | With 60 links a requester seldom has just one. |
| The short way for direct clients' `MULTI` | About 1% of the direct count, by estimate. Through a gateway, scripts and transactions take it already. |

## What remains

This is `benchmarks onsale --cases pipelines` on a real disk and a crowded host, before these changes. The [roofline](short-way.md#the-roofline) has sockets and files at 0.55 of its 1.4 µs, and nodes take about five times that whole.

| Part | Share of the nodes' time |
|---|--:|
| The link's reader: jobs 11, glances 6, looking ahead 5, parsing 3 | 27% |
| The journal: syncing 6, writing 5 | 13% |
| Replicas receiving, taking and applying | 11% |
| Sending to sockets | 9% |
| Ticks and control | 6% |
| Go's scheduler; napping for the beat; streams; allocating; checkpoints | 4; 3; 4; 3; 2% |

System calls are 30% in all. Of the rest only copying (4%) and prefetching (6%) have more than 2.5% in one function. No function has over 3% of the instructions, so their target of 0.42 needs a hundred small changes, for perhaps 5% of the time.
