# Surges over many partitions were left in doubt

**Found by** an independent tester of the clients (a model), and by a load on the fix for [bare commands](bare-commands-across-slots-tore.md).

**How it showed.** With no fault, on three nodes and a gateway that share four cores. Each figure is a run of 8 s.

| Load | `UNKNOWN` before | After |
|---|--:|--:|
| 300 clients' transactions of 300 KB across partitions, at 400 Mbit/s | 950 | 0 and 2 |
| Their `MSET`s of 30 × 10 KB | 713 to 785 | 0 |
| Their `MSET`s of 100 × 3 KB, on 1,024 partitions | 887 | 0 |
| Their pipelined `SET`s of 30 KB, likewise | 55 | 0 |
| 3,000 clients' atomic `MSET`s of ten small keys | 415 | 0 |
| The same, beside twelve busy loops | 9,706 | 19 to 68 |
| 2,000 clients' scripts on one home, beside those loops | 1,069 | 331 to 543 |

**Cause.** Each partition had a window, and each home one for its transactions. Nothing bounded their sum, but for requests of over 32 KiB in one slot.

**Fix.**

- All transactions across partitions also pass one window, by their bytes and their partitions.
- One that begins in an overload is taken back a quarter of the timeout early, and a home that answers slowly gets fewer.
- The parts of a large command pass their links' windows, and so do light requests while a link is congested.

**Test.** `TestASurgeOverManyPartitionsLeavesNoWriteInDoubt`.

**Cost.** At the start of an outage, transactions that wait for it can fill the common window, and hold others up for about a quarter of the timeout.

**What stays.** On starved cores, or while a disk stalls, a node can take longer to answer a take-back than is left: the last two rows. Without the loops, on a machine that was busy with other work, those scripts got 251 in one run of two, and scripts on six keys 914 in one of two.
