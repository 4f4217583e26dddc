# A batch was taken for a flood

**Found** on separate machines behind a narrow network, where credit did worse than v0.4.1.

**How it showed.** 256 connections each awaited batches of 64, through one gateway, and each node could send 50 Mbit a second on one machine.

| One run each | Served a second | Write p99, s | Refusals |
|---|--:|--:|--:|
| v0.4.1 | 29,000 | 0.74 | 750 |
| With credit | 30,800 | 2.70 | 173,672 |
| With this fix | 27,800 | 0.76 | 0 |

**Cause.** A client counted as one that sends on regardless once 8 KiB of its input waited, even if nothing was added to that. Such a batch is about 13 KB.
v0.4.1 had the rule too, but its windows took in all the batches, so none waited at the gateway. Credit keeps them there. Once taken for a flood, a client gets 75 ms of patience, and its links aim at a queue of 60 ms.

**Fix.** Input to which nothing is added is a batch up to 64 KiB.

**Test.** `TestACrowdThatAwaitsItsBatchesIsNotTakenForAFlood` had 2,394 of 6,000 refused, and now has 9. Those are writes that had waited for 600 ms.

**What is left.** A batch of over 16 KiB may take several reads, and so still looks like sending on.
