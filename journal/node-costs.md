# What a node costs, whatever the cluster's size

With 1,000 nodes and 16,384 partitions a node holds about 49 copies, as it does with 60 and 1,024. It should cost about the same, and [did not](fleet.md).
Real processes below ran on two or three cores of a busy machine. Counts are from the simulator, whose clocks agree better than real ones:
`go test ./internal/node -v -run Costs -nodes 1000 -partitions 16384`.

| An idle node, median | Wake-ups a second | Packets sent | Bytes sent | Connections | Copies in memory |
|---|---|---|---|---|---|
| One of 60, before | 193 | 183 | 18,900 | 26 | 1,024 |
| One of 62 | 52 | 110 | 10,400 | 26 | 46 |
| One of 1,000 that does not vote | 37 | 98 | 10,800 | 27 | 49 |
| One of 1,000 that votes | 52 | 185 | 16,200 | 46 | 49 |
| The controller of 240, before | 2,526 | 5,915 | 324,000 | 490 | 4,096 |
| The controller of 1,000 | 319 | 2,090 | 56,600 | 1,117 | 49 |

## The worst cost was not on our list

A node that does not vote gets the map from one voter, its upstream, which it kept for as long as that answered. But a new cluster has one voter until all have joined.
So every such node stayed with the founder, which is also the controller. At 1,000 nodes it would have sent and taken 24,000 heartbeats a second.
The simulator charges nothing for computing, so its 1,000 nodes had formed happily. Counting each node's packets showed it at once.

Subscribers now spread over the voters by rendezvous hashing. An upstream that shares no partition is asked half as often and only answers.
Before the layout it is asked every 0.4 s, and sends maps in batches. Taking one's own peer as upstream would have been free, but then the failure that a node most needs to hear of would take its source of news too.

## Waking

A wake-up costs 70 to 140 µs here, nearly all of it cold caches and the scheduler. A heartbeat already both asked and answered, so there was no reply to remove.
Of an idle node's 190 wake-ups a second, about 160 were peers' heartbeats, 27 its own and 20 Raft's, a few of them coinciding. The runtime tripled them.

| 24 nodes, 512 partitions; each row adds to the last | Share of a core, median node | Context switches a second |
|---|---|---|
| Before | 2.8, 2.8, 3.4% | 570–650 |
| A kernel timer in place of Go's deadline (87fcd41) | 2.2, 2.3, 2.6% | 240–320 |
| At rest, beat every 66 ms and not every 38 (c403df8) | 1.6, 1.7, 1.8, 1.9% | 140–210 |
| At rest, beat at the same times of day, then doze for 4 ms (377cf31) | 1.2, 1.2, 1.2, 1.4% | 95–110 |

A cluster of one node takes 0.9%, so little is left to gain from heartbeats. The controller of those 24 still takes 3.5%, down from 6 to 8: Raft's heartbeats go to every voter 20 times a second, and its elections are timed by them.

**We had tried the last row [before](write-path.md#what-an-idle-node-costs), and it had lost.** Our guess at why: it needs the second. A doze on one of Go's timers wakes three threads to save six wake-ups of one.

**We expected halving the context switches to halve the cost.** It took off a fifth. The extra threads had been waking on a core that was already warm.

Two designs were worked out and not built. Reading heartbeats only when sending one's own saves another 15 wake-ups. But a lease is granted from when its request is read, so a failover would wait 19 ms longer on average,
and probes share the connection. Letting leases lapse at rest allows a longer period, but the first read would wait, and admissions and handovers count on standing leases.

Failover is no slower. At rest it is quicker, since the last lease granted is older:

| Time until all serve again: median (worst) | Before | After |
|---|---|---|
| At rest, killed; 60 simulated trials | 113 (159) ms | 74 (134) ms |
| At rest, frozen | 305 (325) ms | 296 (325) ms |
| 5,000 operations a second, killed; 8 real trials | 0.17 (0.19) s | 0.17 (0.19) s |
| The same, frozen | 0.35–0.37 (0.38) s | 0.36 (0.38) s |

The price is that a node at rest is suspected after a pause of 235 ms at worst, where it took 260, and that a message which comes during a doze waits up to 4 ms.

## Ticks at rest

Each heartbeat ticked all of a node's copies, which takes 1 to 2 ms for 768 with a cold cache. That was 0.9 of the 3.0% of a core that an idle node took with two consumers connected, whose polls kept it from resting.
A node whose journal has been still for a second now ticks only its restless copies, such as those with a key about to expire, and all of them twice a second (b56c140, 961a53d). In a later profile, ticks were 0.4%.
Just after a preload a node now takes 2.5 to 3.3%, where it took 2.9 to 3.7 before this. 679f921 gave 2.5 in one sitting and 3.5 in another.

## Copies and maps

A copy is made when the node first has a part in its partition (`partition.Table`), and everything that walked all partitions walks those. A node with no copies in a cluster of 16,384 partitions
is resident at 32 MiB, down from 43; with 1,024 it is 26. The difference is the map, which every node needs whole to redirect clients. A copy that moves away stays in the table, empty.

A node compares a new map with the last by pointer, and looks only into what differs. The controller remembers which partitions were not at rest, and looks at all only when a node stops being sound.
The simulated fleet's failures now take 3.3 minutes and 16 GB, where they took 6 and 32.

**A change of map still copies a list of 16,384 pointers.** Applying changes was 8% of that run, or 16 ms for each node in all. A tree would end that, and add a step to every lookup. We left it.
A metrics scrape and the first `CLUSTER SLOTS` after a change also still pass over all partitions.

## Consumers

We meant to send only the changes to the map. But the reply was large because neighbouring partitions had different actives, so that each was a range of its own. A new cluster's partitions are interchangeable,
and sorting the first plan gives each node one range. That helps every stock client too. Moves break the ranges up again, so a consumer also asks `CLUSTER INFO` for the map's version before it fetches it.

The server's reads were already in proportion to the streams with news. The consumer's upkeep was not: it walked all streams twice every 20 ms, and again for each connection that failed.
And one late reply had it parse the whole map every 20 ms, which made more replies late.

| 12 nodes, 16,384 partitions, 3,000 operations a second; one run each | Before | After |
|---|---|---|
| `CLUSTER SLOTS` | 1.6 MB | 1.2 kB |
| Stream lag, p50 and p99 | 18 and 481 ms | 3 and 22 ms |
| The same, with a node frozen midway | 44 and 526 ms | 4 and 57 ms |
| `baton follow` with no writes and that node still frozen, share of a core | 46% | 7% |

A consumer still polls each node 20 times a second, which is how it notices a frozen one. With 1,000 nodes that is 20,000 small requests a second, and keeps every node from resting.
