# A bare `MGET` saw half a transaction

**Found by** an independent tester who followed up leads (a model).

**How it showed.** With no fault, 2,220 of 4,352 `MGET`s saw half a transfer, and 64 of 500 pairs of `MSET`s left one key from each.

**Cause.** By design, a gateway ran these commands, and `DEL`, `UNLINK`, `EXISTS` and `TOUCH`, as one request for each slot.

**Tried, and undone.** de699991 ran them as transactions across partitions, whose [reads log nothing](reads-across-partitions-filled-disks.md). Transactions that share a partition run one at a time, so long pipelines still had to be split: 4,000 pairs of `INCR` and `MGET` took 5,098 round trips where 200 are allowed. A tester of that commit (a model) then found worse than the bug, with no fault:

- go-redis on its defaults applied short pipelines of contended `DEL`s two or three times, with no error.
- 37 of 249 `MGET`s of a cache that was being written got `UNAVAILABLE`. After two looks a read takes loans, so readers exclude each other.
- Half of 50 clients' overlapping `MSET`s were refused, and fewer were served as clients were added.
- Beside a node of v0.4.0, a `DEL` of five keys of 11 MB was refused, since that node makes values travel.

**Left to try.** Loans that readers share, borrowing in a fixed order so that no attempt is dropped, and sending a pipeline's run of such commands as one transaction.

**Case.** `e2e/known/leads/mget_sees_half_a_transaction.py`.

**What it cost.** One run of `valkey-benchmark` each, with three nodes, 1,024 partitions, a gateway and the load on four shared cores. The on-sale was not measured.

| Commands a second | 50838410 | de699991 |
|---|--:|--:|
| `MGET` of 3 random keys, 1 connection | 3,226 | 1,837 |
| The same, 50 connections | 43,388 | 20,772 |
| `MGET` of 20, 50 connections | 22,523 | 4,873 |
| `MSET` of 3, 1 connection | 476 | 241 |
| The same, 50 connections | 19,808 | 5,435 |
| `DEL` of the same 3 keys, 50 connections | 26,316 | 375 |
| `MGET` of 5 counters that get 9,400 `INCR`s a second, 20 connections | not measured | 462 |
