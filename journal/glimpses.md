# Reads across slots, node by node

## The problem

Sixteen clients read 50 of 500 seats with one `MGET`, while sixteen wrote them. They got a quarter of the pages that pipelined `GET`s did, at 4.6 ms of processor time a page against 0.7.

With no writers, the nodes spent 48 µs on each partition of an `MGET`, and 3 µs on a `GET`. The profile was flat: each partition had two messages, two runs of an executor, a plan and their garbage.
With writers it cost half as much again, since a read whose keys have changed runs again, and holds them.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Let a user choose reads that are not atomic | It gives up a promise for a cost that is ours. |
| The gateway reads twice, and compares the values | A value can change and change back, so the two reads prove nothing. |
| Compare each slot's last write, which needs no watches | At 500,000 writes a second, four or five of 50 slots change within 3 ms, though none of the keys does. |
| Use the nodes' short way, which needs a plain copy | One read that fell back would hold keys in 48 partitions. The next reads would then fall back too, and so on for good. |
| Tune the general way | Its profile was flat. |
| **One message to each node for the look, and one for the recheck** | Chosen: `across/glimpse.go`. It keeps the watches and gates, and leaves all waiting to the general way. |

The home's node reads last and rechecks at once, so its keys have no time to change. A glimpse that finds a change is simply taken again. It holds nothing, so writers never wait for it.
After four, or one that finds four changed slots, the read goes the general way, which can hold keys or choose another home. Those two numbers were estimated, and not tuned.

## Figures

`valkey-benchmark` through one gateway to three nodes, with 1,024 partitions and one worker each, all on four cores of a busy machine. The builds took turns, twice. Each `MGET` has 50 of 500 keys.

| | Before: a second | After | Before: µs on the nodes | After |
|---|--:|--:|--:|--:|
| 16 connections | 786, 831 | 1,999, 2,284 | 2,664, 2,591 | 829, 732 |
| The same, beside 4 writers | 765, 760 | 1,951, 1,847 | 3,133, 3,168 | 1,018, 1,083 |
| The same, beside 16 writers with pipelines of 8 | 294, 316 | 594, 533 | 7,563, 7,141 | 3,269, 3,626 |
| Those writers' writes | 5,225, 5,735 | 8,983, 8,011 | | |
| 8 connections with pipelines of 3 | 1,023, 893 | 3,133, 2,358 | 2,152, 2,448 | 560, 668 |
| **Values of 8 KB** | 312, 309 | **281, 282** | 7,674, 7,110 | 8,265, 7,549 |

The time includes the writers'. In a quieter moment the first row went from 1,001 to 4,196, and from 2,311 µs to 458.

**What each step gained.** At first only a lone command took a glimpse, which gave the first three rows. A pipeline's reads are one [bundle](bare-commands.md), so it gained nothing.
Taking those too raised pipelines of 3 from 1,007 to 2,947 a second, and of 16 from 1,185 to 3,271, in one run each.

**What lost.** A read with over 64 KiB on one node is a tenth slower, since it takes a glimpse in vain. So does one that meets a loan or a due key, which was not timed.

## What is left

Fifty `GET`s cost the nodes 150 µs, so two passes need about 300. Of the profile at 458 µs, 30% is system calls, 29% the two passes and 10% allocation.

## Checking it

The simulator's seed can force the general way, and a test compares the replies of both. Three planted bugs leave out the recheck, the loans and the gates. Their tests need a cluster with one copy of each partition: with three, a link that is slow enough to part two looks also delays the writes that should come between them.
