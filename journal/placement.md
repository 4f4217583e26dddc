# How many peers a node has

If copies are placed at random, a node shares partitions with nearly every node that it could. With 1,000 nodes and
16,384 partitions we measured 92 peers each, and each peer means connections, heartbeats and a smaller batch.
So a node's peers are bounded. The bound is a trade: with few peers a failure lands on few nodes, and a
rebalance must pass copies along chains of nodes, because a direct move would make a new peer.

## What was measured

Three copies in three zones. "6–10" means that a node starts with about 6 peers and may reach 10. Moves are
copies made, over the least that the new loads call for. Churn is 100 rounds of a random node going away and coming back.
Run `go test -bench Scenario ./internal/placement`.

| Peers | Mean peers at 60 nodes: new, after churn | Moves: 60→59 | 60→66 | churn | 1,000→900 | Most of a failed node's 17 actives that one peer inherits | Odds that three random failures among 60 lose data: new, after churn |
|---|---|---|---|---|---|---|---|
| 2–6 | 2.0, 5.8 | 1.71 | 1.73 | 2.92 | 1.73 | 9 | 0.06%, 0.23% |
| 4–8 | 3.8, 7.8 | 1.58 | 1.29 | 1.99 | 1.37 | 7 | 0.12%, 0.33% |
| 6–8 | 5.5, 7.5 | 1.42 | 1.27 | 1.99 | 1.40 | 6 | 0.17%, 0.32% |
| **6–10** | **5.5, 9.5** | **1.42** | **1.14** | **1.60** | **1.22** | **6** | **0.17%, 0.46%** |
| 6–12 | 5.5, 11.3 | 1.42 | 1.12 | 1.40 | 1.13 | 6 | 0.17%, 0.62% |
| 8–16 | 7.0, 13.9 | 1.52 | 1.01 | 1.20 | 1.06 | 5 | 0.23%, 0.91% |
| no bound | 37.1, 32.3 | 1.00 | 1.00 | 1.00 | 1.00 | 2 | 2.8%, 2.5% |

The odds are the distinct sets of holders over the 34,220 possible triples. Batching and rebuild speed were not timed.
By arithmetic, a link's batch shrinks in proportion to the peers, and the nodes that can feed a rebuild grow with them.

Heartbeats were timed on real sockets (`BenchmarkIdleHeartbeats` in `internal/system`: 40 pollers in one process on a busy
virtual machine, 20 beats a second each way, no other work). The figures are shares of a core per node.

| Peers | 2 | 6 | 10 | 16 | 32 |
|---|---|---|---|---|---|
| Waking for each message | 1.4% | 2.0% | 2.4% | 3.2% | 5.0% |
| Waking only for the node's own beat | 0.3% | 0.4% | 0.5% | 0.6% | 1.0% |

## The choice: 6, growing to 10

Below 6, one failure adds 40% or more to a peer's actives. A limit under 10 doubles the data that churn moves.
Above 10 the gains are small, while the odds of loss and the idle cost keep rising.

A node in a zone with fewer nodes holds more copies, and its limit grows in proportion: with 100 of one zone's 334 nodes gone, the most is 12.
The limit yields to safety and balance, so a zone with one node shares partitions with everyone.

Planning 1,000 nodes and 16,384 partitions takes 47 ms from nothing (61 ms without zones), and 23 ms with 100 nodes removed.

## How the bound is kept

Two simpler layouts were dropped on paper. Closed cells of about nine nodes cannot keep copies within one of even
when zones differ in size. Runs of partitions along a ring need no history, but one new node shifts every run.

Instead, balancing is a cheapest-path search in which a new peer has a price (`route.go`). The price alone does not hold
the limit once every node is at it, since a newcomer must become somebody's peer. So a node over the limit is then parted from the peer that it shares least with, and the search runs again.

## Wrong guesses

- We expected a small bound to keep an idle node under 2% of a core. It does not: waking costs far more than a message does,
  so 6 peers already use the whole budget if each heartbeat wakes the node. An idle node has to take its heartbeats together, or send fewer.
- We expected the starting number to matter most. The limit does: under churn every node drifts up to it.
