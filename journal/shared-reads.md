# Identical reads share a request

## The problem

A hot page of 16 KB ran at a tenth of Valkey's rate through a gateway: 23,000 reads a second against 230,000, on four shared cores. Every read took its 16 KB through the node's buffers and the link, and a second gateway added little.

## The design

A read may take the reply to a request that leaves the gateway after the read arrived. The node then runs that request between the read's start and its end.

| Option | |
|---|---|
| A cache with a short life | It gives stale reads. Not built. |
| Reads from replicas | Three times at most, and it needs leases in the other direction. Not built. |
| Flights: reads board one request, which is queued when an earlier one is answered | A prototype on v0.3.0 served 220,000 against Valkey's 259,000. But its riders stood in no queue, so giving up, handing back, passing for a full disk and ordering each needed a case for them. A read could also wait a whole round trip to board. |
| **Twins: a read stands behind an identical one that is still in the link's outbox, under the same tag** | It stays an ordinary request. The queue only has to end all those with the tag that is answered. It waits for nothing, and a failover's backlog is shared as it is sent again. |

Twins meet only within a round. That is enough, since a busy gateway has long rounds, and a busy node fills the window, which then lets reads start in batches.

A window weighs a read by its expected reply, which would allow five pages in a round. Whether a read will be shared is not known when it is weighed. So a shared reply teaches the slot a sixteenth of its size, and the estimate falls while sharing goes on.

**A wrong guess** was that all reads could be shared. The test of hot keys then saw 59 reads a second of 482, since a node counts a shared read once. So sharing begins at 8 KiB in the window, below which there is little to gain. Above it, a node's count of a hot key is its own load, and not the clients'.

## What each step gained

Thousands a second, in single runs on four shared cores that also ran the load. They vary by a third, so the profile says more than the rate. [The page of figures](figures-before-fe426946.md#overload) has the quiet figures.

| Build | One gateway | Two | Copying in the gateway's profile |
|---|--:|--:|--:|
| Before | 23 | 28 | |
| Twins | 183, 129 | 290, 207 | 21% |
| And one outbox that is lent to the client with long replies | 217 | 315 | 12% |

The kernel then has 73% of the gateway's time, nearly half of it for clearing and filling the pages of socket buffers. `writev` from the link's buffer would save the last copy. It was not built, since TLS, the trail and the simulator all wrap a plain write.

On the quiet machine one gateway served 0.67 to 1.18 of Valkey's rate, and two 1.0 to 1.6. Valkey's own rate varied from 188,000 to 293,000. Why the second adds only a quarter to three quarters was not traced.

**The limit.** A later run there served 144,000 through one gateway and 262,000 through two, with both cores 94% busy. Sending took 77% of a gateway's time, and its own copy 7%. Valkey pays the kernel for the same bytes, so a gateway with no code at all would gain 1.2, and `writev` 1.08 at most. `MSG_ZEROCOPY` still copies on loopback, and was not built.

## Checking it

The simulator's gateways share from the first byte, and its clients repeat two reads with writes between. Two planted bugs show that the checker sees the dangers. Sharing a request that has left failed at seed 192, and passing the client's own write at seed 23.

The first was luck, and after other changes 2,000 seeds missed it. It needs a write that ends while a read's answer is on its way, and a write through the same queue ends only after that answer. So each gateway now has a poller, which reads a counter, raises it on the node itself, and reads it again without waiting. That is caught by 11 of 100 seeds. At first the poller's second read began at the very instant at which its write ended. The checker rightly takes such calls as concurrent, so it complained only when a consumer had already seen the write. A microsecond's sleep parts them.

Sharing also disarmed an older planted bug, `old-answers-are-taken`. The loop that ends a read and its twins compares tags, so an old answer that got past the first comparison ended nothing. The bug now removes both. All of 60 seeds then failed, most by a panic on a reply of the wrong shape, and 2 by the symptom that counts.
