# A bare `MGET` saw half a transaction

**Found by** an independent tester who followed up leads (a model).

**How it showed.** With no fault, 2,220 of 4,352 `MGET`s saw half a transfer, and 64 of 500 pairs of `MSET`s left one key from each.

**Cause.** By design, a gateway ran these commands, and `DEL`, `UNLINK`, `EXISTS` and `TOUCH`, as one request for each slot.

**Fix.** The reads run as transactions across partitions. The writes followed at format level 5, by [shared loans and bundles](../bare-commands.md), after three attempts had been undone. The rest of this page tells of those.
The first, de699991, only made transactions of all six, and its tester (a model) found worse than the bug. The second, a1cc749f, gave each find a fix, and those stay:

| With de699991 | Fix | With a1cc749f |
|---|---|---|
| 50 clients' overlapping `MSET`s: 59 served in 3 s, 59 refused | One that has met another places a stake in each partition, in memory, and borrows only when no older one is in its way (`across/turns.go`). | 819 of 50 keys each, none refused |
| 190 clients' `MGET`s of ten busy counters: 211 served, 11,692 refused | A read whose keys have changed holds them against writes for its next look. Readers share holds (`ledger/holds.go`). | 12,667, none refused |
| go-redis applied short pipelines of contended `DEL`s up to four times | A pipeline goes back to parts by its time alone. | Once, in 0.5 s |
| Beside a node of v0.4.0, a `DEL` of 55 MB was refused | They run in parts while a gateway has such a node. | It runs |

Loans and watches still decide what is right, so a stake or hold may be lost at any time. Borrowing in a fixed order would have taken one sync for each partition.

A later tester (a model) got `UNAVAILABLE` for 2 of 33 `MGET`s of 60 MB whose keys were being written. Such a read outlasted its holds, and sent all its values for each of five looks.
One of over 4 MiB whose look took that long now borrows its keys next, so writes and other reads of them wait for it (`TestAReadTooLargeForItsHoldsIsServedWhileItsKeysChange`).

**Tests.** `TestRandomHistoriesOfTransactionsWithSweepsFlushesAndShortLives`, `TestWritesOfManyOfTheSameKeysTakeTurns`, `TestReadsOfKeysThatKeepChangingDoNotExcludeEachOther` and `TestShortPipelinesOfContendedCommandsEndWithinTheTimeout`. The checker holds the first such read of each pipeline to P10.

**What stayed.** Reads still tore past a transaction's limits, and late in a slow pipeline. Without that exception, 4,000 pairs of `INCR` and `MGET` took 5,098 round trips where 200 are allowed, and go-redis sends such a pipeline again.
To send a run of them as one transaction would not do either. Of 1,024 partitions, 64 hold only three `MSET`s of 20 keys. A client that sent them so got 390 a second, against 11,013 in parts.

**Cost.** One run of `valkey-benchmark` each, with three nodes, 1,024 partitions, a gateway and the load on four cores of a busy machine. Only the reads still pay it.

| Commands a second | 50838410 | a1cc749f |
|---|--:|--:|
| `MGET` of 3 random keys, 1 connection | 2,691 | 1,591 |
| The same, 50 connections | 33,580 | 15,083 |
| `MGET` of 20, 50 connections | 16,920 | 3,689 |
| `MSET` of 3, 50 connections | 14,599 | 2,121 |
| `MSET` of 20, 1 connection, pipelines of 16 | 3,283 | 260 |
| The same, pipelines of 1,000 | 11,013 | 3,129 |
| `MSET` of 3 of the same 6 keys, 200 connections | 25,000 | 392 |
| `DEL` of the same 3 keys, 50 connections | 16,667 | 214 |

The on-sale through a gateway, in three runs each in turn, served 91,096 operations a second (78,264 to 123,849) just before the fix and 95,110 (95,082 to 107,272) with it. That noise could hide a cost of a fifth.

## Why the writes were undone again

As transactions, writes of the same keys take two syncs each, one after another. So 400 connections that all sent that `DEL` got `UNAVAILABLE Overloaded`, and so did 200 on six keys get `UNAVAILABLE` while the disk was slower.
A second independent tester (a model) then broke modest loads:

| Load | 50838410 | With atomic writes |
|---|---|---|
| 400 connections each send `DEL` of the same three absent keys, three times a second | A median of 2 ms, no error | 935 of 4,050 refused |
| 200 such connections | | A median of 0.52 s, 17 refused |
| Those 200, with no pauses | | 169 `UNKNOWN`, in one run |
| One `DEL` meets a partition that is out, and its connection then reads other keys of its healthy partitions | They are served | Each takes 1.8 s and gets `UNAVAILABLE` |
| 20 go-redis clients each send one pipeline of 100 × (`BLPOP`, `INCR`, that `DEL`) | 0.47 s, counters at 100 | Timed out and sent again: counters at 265 to 267, and jobs lost |

The last had a second cause, which is fixed: a blocking command restarted its pipeline's time, so that never went back to parts (`TestABlockingPopDoesNotRestartAPipelinesTimeForAtomicReads`).
These loads are now the tests in `gateway/bare_loads_test.go`.

## The third attempt

bf05de4d had the writes wait for their turn at the gateway, where they cannot be in doubt. One that had waited 225 ms ran in parts, as did one of over 4 MiB or on a slow partition. Identical deletes shared one run.
It passed all the loads above, and 0 of 500 pairs of `MSET`s were mixed. `MSET` of three random keys was 3.5 to 5 times slower, and of six hot keys 29 times. A third independent tester (a model) then found:

| Load | Before | With bf05de4d |
|---|---|---|
| go-redis on its defaults sends `DEL event:N events:list events:count` 1,000 times a second, with some unrelated `GET`s | A median of 2 ms, no error | A median of 24 s; 14,412 of 30,000 calls timed out in the pool |
| 360 connections `MSET` the same three keys, and all nodes pause three times for 1.3 s | No error | 136 `UNKNOWN`, 55 `UNAVAILABLE` |
| A client sends 20 `MSET`s and closes | All ran | 15 of 20 such pipelines lost their tails |

In the first, the queue stands in the client's pool, so the gateway sees no long wait. Hot keys still tore, too. That is worse than the bug, so it was undone.
One part stays: a slow read of over 4 MiB that meets a loan borrows its keys next (`TestALargeReadThatMeetsALoanBorrowsItsKeysNext`).

All three failed for one reason: transactions on one key take two syncs each, one after another, where plain writes share theirs.
What was left to try, and then worked, is a home that runs all the transactions which wait for the same keys under one loan. That needs a return which holds several, and so a new format.
