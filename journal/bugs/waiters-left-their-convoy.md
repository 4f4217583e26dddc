# Transactions that had waited at a gateway each took a turn alone

**Found by** an unrelated change of timing, which failed `TestCrowdsThatWriteTheSameKeysAreServed`. Without that change it failed under 10 of 24 [other seeds](tests-that-held-under-one-seed.md).

**How it showed.** 200 clients of two gateways `MSET` three of six keys. For up to 1.2 s only 300 a second were served, and some were refused as an overload. Then 1,700 a second were.

**Cause.** A home's waiting transactions take ages in a row, and so [share a turn](../shared-loans.md). But one that had stood in its gateway's line was older than that convoy, and kept its own age. So a line made the turns small, which kept the line long. Any cold start began a line, since a gateway [assumes 16 links](../many-links.md) for 250 ms.

| In 2 s of simulated time | Served | Longest wait, ms | Seeds with refusals |
|---|--:|--:|--:|
| Before | 1,500 to 4,900 | 516 to 1,115 | 10 of 24 |
| An older one starts a new convoy | 3,900 | 511 to 1,213 | 8 of 24 |
| No wait counts towards an age, which would starve those that are sent again | 6,100 | 251 to 541 | 1 of 24 |
| **An older one joins the open convoy** | 5,900 | 257 to 567 | 1 of 72 |
| **That, and a line's pace is not judged by the cold start** | 5,900 | 257 to 567 | 0 of 120 |

One that joins gives up some of its rank, but gets its home's next turn.

**Test.** `TestATransactionThatHasWaitedAtItsGatewayJoinsTheConvoy`, and the crowd's own.
