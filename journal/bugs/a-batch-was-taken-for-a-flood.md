# A batch was taken for a flood

**Found** on separate machines behind a narrow network, where credit did worse than v0.4.1.

**How it showed.** On one machine, 256 connections each awaited batches of 64 through one gateway, and each of four nodes could send 50 Mbit a second.

| Four runs each | Thousands served a second | Write p99, s | Refusals |
|---|--:|--:|--:|
| v0.4.1 | 27.4–29.0 | 0.74–0.84 | 276–2,107 |
| With credit | 29.6–30.8 | 2.0–2.8 | 123,000–250,000 |
| A batch may have 64 KiB | 27.8–28.7 | 0.76–0.77 | 0–13 |
| Unless it has waited 600 ms (two runs) | 28.6–28.8 | 0.75–0.77 | 0 |

**Cause.** A client counted as one that sends on regardless once 8 KiB of its input waited, even if nothing was added to that. Such a batch is about 13 KB.
v0.4.1 had the rule too, but its windows took in nearly all the batches, so few waited at the gateway. Credit keeps them there. Once taken for a flood, a client gets 75 ms of patience, and its links aim at a queue of 60 ms.

**The first fix was wrong for a large cluster.** We guessed that it would also raise the ceiling of sixty machines. It lowered it:

| 6M a second offered, in turn | Millions served a second | Millions of refusals |
|---|--:|--:|
| The old rule | 4.4, 4.0 | 145, 160 |
| A batch may have 64 KiB | 2.7, 2.1 | 3.7, 5.6 |
| Unless it has waited 600 ms (one whole run) | 3.1 | 43 |

A few of sixty nodes are always slow. A client that waits for one of them starts nothing for the others, so all go at the slowest one's pace. To refuse those commands lets the rest through. Behind the narrow network all nodes were equally full, and refusing gained 6%.

**Fix.** With up to eight nodes, input to which nothing is added is a batch up to 64 KiB, unless it has waited 600 ms. With more, the old rule holds. Only four and sixty were measured, so eight is a guess.
It would be better to ask whether other links have room, or to let a batch's later commands pass one that waits. Neither was built.

**Tests.** `TestACrowdThatAwaitsItsBatchesIsNotTakenForAFlood` had 2,394 of 6,000 refused, and now has under 100, which had waited for 600 ms. `TestInACrowdABatchIsRefusedOnlyIfItIsHugeOverdueOrForManyNodes`.

**What is left.** A batch of over 16 KiB may take several reads, and so still looks like sending on. A large cluster behind a narrow network fares as before.
