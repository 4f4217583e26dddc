# Two bare `MSET`s left one key from each

**Found by** an independent tester who followed up leads (a model).

**How it showed.** With no fault, 64 of 500 pairs of `MSET`s left a mixture. Now none does.

**Cause.** A gateway ran `MSET`, `DEL` and `UNLINK` as one request for each slot. [Two attempts](bare-commands-across-slots-tore.md) to make transactions of them were undone, since modest loads then got errors.

**Fix.** They are transactions, but wait for their turn at the gateway, where they cannot be in doubt (`gateway/bare.go`). One that certainly has not been applied, and has waited too long, runs in parts.

| What broke a simpler fix | What prevents it |
|---|---|
| Contended writes queued on the nodes, and were refused or left in doubt | Each worker lets three borrow one key, and has a window for all. A write runs in parts after an eighth of the timeout in that line, or is taken back a quarter after it starts. |
| 400 connections deleted the same keys | A delete that waits while an identical one runs is answered 0. Their median is 8 to 12 ms, with no error. |
| A write to a home that was out shut its connection out of healthy partitions | Each partition must first answer something. |
| With syncs of 200 ms, 402 of 620 simulated writes failed | Each must also have saved a write quickly of late. An empty one finds that out. |
| 200 busy connections stalled and caught up by turns, and 760 of 160,000 commands were refused | Such a crowd stays in parts for four timeouts (`bare_runs.go`). To narrow the window instead did not help. |
| A pipeline of large values seemed to end after each, and took 6 s | For writes, it ends only when no part of a command is left. |
| A job that was pushed behind an `MSET` showed two syncs before it | A connection's other writes wait for it. |
| An `MGET` of 60 MB kept meeting their loans, and got `UNAVAILABLE` | It borrows its keys after one slow look. |

**Tests.** `TestABareWriteIsAtomic` and the rest of `bare_test.go`, `TestBareWritesOfTheSameKeysDoNotWaitForEachOther` and `TestALargeReadThatMeetsALoanBorrowsItsKeysNext`.
The checker holds a pipeline's first such write to P10 if it is answered within an eighth of the timeout.

**What stays.** A write that runs in parts can tear (`TestKnownIssueABareWriteThatWaitsTooLongIsNotAtomic`).
To send all that wait as one transaction would change where a stream says that each command ends. Sharing only the loan needs a return that holds several transactions, which is a new format. Neither was built.

**Cost.** One run of `valkey-benchmark` each, with three nodes, 1,024 partitions, a gateway and the load on four cores of a busy machine. None had an error.

| Commands a second | 50838410 | Now |
|---|--:|--:|
| `MSET` of 3 random keys, 1 connection | 544 | 154 |
| The same, 50 connections | 20,367 | 3,805 |
| The same, 200 connections, pipelines of 100 | 87,108 | 76,307 |
| `MSET` of 20, 1 connection, pipelines of 16 | 5,882 | 315 |
| The same, pipelines of 1,000 | 13,605 | 3,258 |
| `MSET` of 10, 3,000 connections | 17,351 | 9,302 |
| `MSET` of 3 of the same 6 keys, 200 connections | 32,468 | 1,127 |
| `DEL` of the same 3 keys, 50 connections | 18,519 | 6,285 |

One shared connection with 5,000 commands a second, half of them `MSET`s, had a median of 130 ms for 26.

Faults now cost these writes what they cost any transaction:

- One that is under way when its home goes out for long stays in doubt, and its connection gets `UNAVAILABLE` in its other partitions (`TestKnownIssueABareWriteInDoubtShutsItsConnectionOut`). To wait by key would break P8, which orders a write in doubt before all later commands on its partitions.
- When syncs suddenly take 100 ms or more, contended ones that are under way can get `UNKNOWN`: of 101 simulated clients' writes, 2 at 100 ms and 77 at 300 ms (`TestKnownIssueDisksThatSlowDownLeaveBareWritesInDoubt`).

Near saturation, the stall that begins a crowd's time in parts may still bring refusals. While the machine's load average was 78, four of six loads of 40,000 to 100,000 commands a second had some, and 50838410 was not run then. In five later runs in turn with it, neither had any.
