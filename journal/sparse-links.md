# Many gateways and many nodes, with few requests on each link

## The problem

[Sixty nodes](fleet.md) at 25,000 operations a second each spent 38 µs on one, against 14 at 85,000, and handled more packets than in the surge: 2.3 for each operation. Their 60 gateways used under 0.6 of a core, so few had a [beat](beats.md), and neither had the nodes.

The trials ran as processes on 32 quiet cores with a real disk, 2 s at a time, with every answer checked. [The first patch](patches/spaced-links.patch) has the script, which counts each socket's segments. Figures are medians of three runs. Times include the kernel's work at both ends of the loopback.

| Shape | Nodes × workers | Gateways × workers | Load |
|---|---|---|---|
| Sparse | 9 × 4 | 8 × 4 | 160,000 a second, or 555 on a link |
| Light gateways | 4 × 4 | 12 × 1 | 72,000 a second |
| Saturated | 9 × 2, on nine cores | 8 × 4 | 2,048 pipelines of 2, flat out |

## The count, and the floor

| Packets for an operation, in the sparse shape | Before | Now | Floor |
|---|--:|--:|--:|
| Gateway to node | 0.73 | 0.73 | 0.60 |
| Node to gateway | 0.78 | 0.75 | 0.60 |
| Active to replica, with roll calls | 0.56 | 0.20 | 0.12 |
| Replica to active | 0.30 | 0.24 | 0.12 |
| TCP's bare acknowledgements | 0.58 | 0.48 | 0 |
| Heartbeats and Raft | 0.01 | 0.01 | 0.01 |
| **All** | 2.97 | 2.41 | 1.45 |

The floor lets each link gather for 2 ms, which the four hops of a write could hardly afford. A link with *x* requests in that time then needs (1 − e⁻ˣ)/*x* packets for each. So **gateways' links cannot be mended by waiting:** at 555 requests a second there is nothing to gather. Replicas' links can, since a node has only 4 to 10 peers. Roll calls go only to a read's own replicas, and a gateway's polls stay inside it.

A node's threads woke 0.6 times for each operation, or 10,000 times a second.

## What each change gains

| Change, and its shape | Packets | Node's µs | Write p50, p99 in ms (worst p99) |
|---|--:|--:|--:|
| Light gateways, before | 4.15 | 124 | 2.2, 5.1 (5.6) |
| **They offer their beat to the nodes** | 2.80 | 62 | 3.3, 5.6 (6.0) |
| Sparse, before | 2.97 | 71 | 4.6, 8.3 (10.3) |
| **Replicas' links skip every second beat** | 2.41 | 60 | 4.9, 8.4 (10.0) |
| Saturated, before: 342,000 a second | 1.16 | 22.8 | 12.1, 27 (32) |
| **That, and a beat that follows the queues:** 398,000 | 0.95 | 19.9 | 11.0, 19 (23) |

- **Offers** (`gateway/base/pace.go`). A gateway knows what its callers can afford, but only the node knows whether it is busy. That trial's nodes had 18,000 a second and took an offer that gathered four requests, which raised p99 a little. So they now want eight: 20,000 a second, or fewer when queues lengthen the beat.
- **Skipping** (`replication/spacing.go`). With several workers a link had sent 1.75 packets in a beat. On three nodes at 20,000 a second it saved 8% of the time, but raised p99 from 5.5 to 6.8 ms. So it starts at six nodes, and **the aim of 0.45 on six cores is still missed.**
- **Queues.** From eight links on, a beat may be a third of the gap between the median wait and the quickest few, up to 1.2 ms. The mean would count distance and blocked pops. It did not lengthen the beat in the sparse shape.
- **The reply to `ONCE.BEAT`** waits for the link's next answer. That is the fall from 0.78 to 0.75, and was on in each changed row.

A last sitting was to time the rule for queues by itself, and offers with the bar at eight. Its host took up to ten cores, and one build served 105,000 to 360,000 a second, so **neither has a figure of its own.** Three nodes at 20,000 a second were level in it.

On sixty machines at 1.5 million a second, in one run of 18 s each:

| | A node's packets in and out, thousands a second | Its cores | Cores' worth waiting to run | Write p50, p99 |
|---|--:|--:|--:|--:|
| Before, in an earlier run | 30 + 27 | 0.96 | 2.2 | 54, 159 |
| Skipping, on a worse host | 26 + 22 | 0.89 | 2.0 | 73, 353 |
| **And offers that follow the queues** | 25 + 22 | 0.78 | 1.3 | 55, 237 |
| Light gateways keep that beat too | 23 + 22 | 0.79 | 1.3 | 53, 299 |
| And it grows to 3 ms | 22 + 20 | 0.74 | 1.1 | 60, 343 |

The hosts' noise there is larger than any difference in latency, so that p99 is no worse **has not been shown** on separate machines. At 6 million a second the last design served 5.3 million, and the second 5.7. These builds also spaced the replicas' answers ([the second patch](patches/longer-beats-for-queues.patch)).

## What did not pay

| Design | Result |
|---|---|
| A gateway's links write once in 1.6 or 2 ms, both ways | Sparse: 2.90 packets fell to 2.58, with the nodes' time level. Saturated: 1.07 fell to 0.88, with the rate level. |
| Links write only after the last round of a beat | Sparse: 2.45 packets and 68 µs for 71, with no delay. Skipping saves more, and leaves the event loop alone. |
| Replicas space their answers too | 2.28 packets for 2.41, the same time, and 0.3 ms more for a write |
| A fixed beat of 0.8 ms | Sparse: 47 µs for 71, with p50 at 6.4 ms and p99 at 10.1 for 11.0, but 20 in a disturbed run. A gateway cannot tell these 256 callers from some that wait for each reply, and would lose a fifth of their rate. |
| A fixed beat of 1.6 ms | Saturated: 17 µs for 21 and a p99 of 18 ms for 25, at the same rate. It led to the rule for queues. |

**Wrong guess:** that the gateways' links, which send the most packets, had the most to give.

## What stands in the way

- **Gateways' links are 1.5 of the 2.4 packets, and most of the acknowledgements.** One link for a whole gateway would give these four workers a floor of 0.22 each way. It was not built: each request would change threads twice, and the sixty's gateways had one worker. Fewer and larger gateways, each with few workers, have the same effect.
- **Bare acknowledgements are a fifth.** We take them to be Linux's answer to two small segments in a row, and know of no socket option against that.
- Two nodes have a link in each direction. One for both could halve the replicas' packets, but needs a new protocol.
- A gateway with under 32 callers offers nothing, however many such gateways a node has.
