# A consumer suspects a node at once, and leaves it only when the map does

The longest wait for a stream after a failure includes the consumer's share: the time from the map changing to changes flowing
again. A killed node closes its sockets, so that case is easy. A frozen node says nothing, and stock Redis clients stay with one for
5 s to over 100 s, because only an error makes them read the map.

A short timeout does not fix this. A healthy node may park an `OPEN` for a second, and does so exactly during a failover. A timeout
under a second would abandon the node that is about to serve, and a longer one would be the whole wait.

## Today: the pushed map alone

Nodes can now push the map, and the polling below is gone (83c41d8). It cost a stream up to 75 ms to doubt a frozen node, and then a tick of 20 ms.
Three nodes push, each on a connection that carries nothing else: on a stream's own link, a push would wait behind a batch that the consumer has no room for.

With a map that has versions and arrives at once, `MOVED` does harm. Just after a failover the new active may be a millisecond behind, and name the frozen node. Polling
used to undo such a redirect within a tick, and pushes never would. So `MOVED` now only means "try again shortly". That also removed the rules against two slow nodes
passing a stream back and forth. The price is paid after a restore, which lowers the version: a running consumer takes 5 s to believe the older map.

A frozen feed looks like a quiet one, so lasting trouble still makes the consumer dial further nodes, at intervals of a quarter of the trouble's age.

Against the fake cluster, as in the table below, the median from the map's change to delivery is 9 ms for a killed or frozen node, and the worst of ten is 17.
With `go run ./benchmarks failover` at 20,000 operations a second on a busy machine, the slowest stream was from 6 ms quicker to 8 ms slower than the slowest request,
in twelve trials of handovers, kills and freezes. While the cluster healed it was once 91 ms slower, and three times more over 20.

## The first choice: polling while in doubt

Silence decides nothing. A `READ` blocks for at most 50 ms (longer above 100 nodes), and a node that is 25 ms later than that (plus two round trips) is
*overdue*. While anything is overdue, broken or being retried, the consumer asks about the map every 20 ms. A stream moves when
its node is in doubt and the map names another. A false alarm costs a few small questions, so the alarm can be this sensitive.

A cut-off node keeps answering with its old map for a while. So the questions go to different nodes, and the map never
moves a stream off a node that is answering. The next two sections are from when each question fetched `CLUSTER SLOTS`, over a connection of its own.

An open stream is kept as a request that outlives its answer. `OPEN`, `CLAIM`, `COMMIT` and `MEMBERS` thus share one retry path,
and a commit to a frozen node is rescued the same way as a stream.

## The runs

`go test -run - -bench Failover -benchtime 20x ./changes`, on a shared 32-core EPYC, against the fake cluster in the same process: four
nodes, 1,024 partitions, and the victim is the only seed. The time runs from the map's change until all its 256 partitions have
delivered a new change. Each loser is a one-line edit of the design that stands, named in the table.

| Design | Fault | Median | Worst | Runs |
|---|---|---|---|---|
| **As built** | handover | 14 ms | 17 ms | 20 |
| | killed | 16 ms | 23 ms | 20 |
| | frozen | 17 ms | 32 ms | 20 |
| | frozen, and another node's map is old | 22 ms | 44 ms | 20 |
| Only a 5 s timeout (`overdue` is never true) | frozen | | 4,792 ms | 2 |
| Keep asking a node that answers (`scouts.next` does not advance) | frozen | 16 ms | 25 ms | 5 |
| | frozen, and another node's map is old | not within 20 s | | 1 |
| A 5 ms `tick` | frozen | 11 ms | 16 ms | 20 |

A handover waits for no tick, so about 14 ms of each figure is the work of moving 256 streams, the fake's included. The 5 ms tick
saves 6 ms and quadruples the map reads, about 95 KB each, that every consumer aims at a cluster in the middle of a failover. We kept 20.

At rest a consumer made no map reads in 5 s, and 20 `READ`s a second to each node. With a node dead and its partitions never moved,
map reads fell from 45 a second to 6 after 24 s. The pause is 1/200 of the age of the *youngest* trouble, so an old outage does not
slow the answer to a new one.

## A false alarm was not free

We wrote that a false alarm costs a few map reads. It did only while the nodes' maps agreed. On two cores under the race detector, a stream once waited
5.8 s amid handovers, probably for this reason. We ran that drill on one core and traced each request: one partition's `OPEN` went from node to node 15 times in its first 0.9 s. Both nodes were
slow, so both were overdue, and each map read named the other. Every move threw away an answer on its way, and added a `CLOSE` and an `OPEN` to the backlog that made
the node late. With two fake nodes that take 200 ms over an `OPEN`, the stream did not flow within 20 s. It now does in under 0.7 s.

Believing only the highest version of the map would end this too, but a restore lowers the version. So a request now moves only to a node that has been heard more lately
than its own, and needs four times the silence for each further move, up to a second. The first move, which is the one that a failover needs, waits for no more silence than before.
In the drill on two cores the longest wait for a stream was 0.65 to 3.1 s in seven runs before, and 0.36 to 0.44 s in five after, though the write path was improved meanwhile too.

## A thousand nodes: the alarm fed itself

On a fleet of 1,000 nodes a consumer took 21 and 35 s to follow a failover of 3 s. We suspected the order in which nodes were asked, with the dead as neighbours. That was wrong: the
order came from the partitions, and placement scatters those.

We rebuilt the fault with 1,000 mock nodes in one process, 16,384 partitions, and a router between namespaces that passed 6,400 packets a second each way (`tc tbf` with a cost for each packet).
104 nodes were cut off, and failed over in ten steps from 1.5 to 2.4 s later. The map then went on changing ten times a second, as it does while copies are replaced. The mock's counters showed a loop:

1. A thousand nodes, each speaking every 50 ms, are 20,000 packets a second. On that network nodes were always overdue, so the consumer was always asking.
2. While the map stood still, that cost a `CLUSTER INFO`. Once it kept changing, every question fetched 1.6 MB, and a new one began every 40 ms, however many were unanswered.
3. That filled the network, so maps took seconds, and nodes stayed overdue. The load generator, on the same machine, did the same and also pinged every node in doubt.

Now `CLUSTER ACTIVES` sends only what has changed, and no older map is believed. A question goes behind the `READ` of a random link that is answering, so dead nodes cost nothing, and questions are
spaced by a third of the time that answers take. The nodes share a budget of replies, as they do of bytes. Restores reuse versions, which is why we had none; trouble that lasts 5 s now reads the whole map.

Each figure is the longest time from a change to its delivery, of which the failover is 2.4 s. Old and new took turns, three times each.

| Network, and what else is on it | Before | After | Maps fetched, before | After |
|---|--:|--:|--:|--:|
| 30 MB/s, a queue of 2,000 packets; 10,000 changes a second | 6.6–6.9 s | 3.3–3.5 s | 30 MB/s | 25 kB/s |
| 80 MB/s, a queue of 20,000; the load generator at 20,000 writes a second | 9.8–11.7 s | 4.3–5.2 s | 42 MB/s | 50 kB/s |

In single runs on the second network, with the consumer alone, 8 dead nodes cost 3.0 s, 104 cost 3.2 to 3.3, and 336 in a row 3.9. With no limit on the network, 104 and 336 both cost 2.6 s.
What is left is packets: 5,000 streams end and reopen, the queue grows to 0.6 s, and TCP sends much of it twice. A moved stream needs three such round trips.

**The probes still swamp such a network.** They send 10,000 packets a second, and write to every partition every 250 ms while any is 25 ms late. With them the first network gave 27 s, before and after, and the second
9 to 11 s. It gave 3.7 s with no fault at all. We left them, since fewer probes would time less.

| Tried, and not kept | Result |
|---|---|
| A `READ` right behind the `OPEN`s, to save a round trip (ff919f6) | 3.5–3.6 s against 3.2–3.3 alone, and 3.3–4.7 against 4.1–5.1 beside a light load |
| 2,500 or 1,500 replies a second, instead of 5,000 | 4.4 and 4.1 s against 3.3 alone, with more lag at all times |
| At most 2,800 writes a second over all links | 3.7–3.9 s against 4.7–5.1 beside a light load, but as many retransmissions, and a cap on fast networks too |
| Probes that wait for their last reply | Streams 7.5–8.0 s, and writes worse |

The budget of replies trades lag for packets and CPU. With no limit on the network, three runs each:

| 1,000 nodes | Replies a second | The consumer's cores | Lag p99 |
|---|--:|--:|--:|
| At rest | 18,000 → 2,000 | 0.56–0.65 → 0.14 | |
| 50,000 changes a second | 31,000–43,000 → 5,000 | 1.2–1.4 → 0.42 | 15–104 → 200 ms |

At 60 nodes the same load gained nothing that we could measure, and its median lag rose from 2 to 7 ms.

The load generator had one more wait of its own. After a power cut, a connection with unanswered requests is found dead only when TCP next retransmits, and those intervals double.
It now drops one that has been silent for 5 s while its node answers another. With three real nodes off for 14 s, its longest write wait fell from 26.8 to 15.3 s, in one run each.

## What it leaves

A parked `OPEN` delays the healthy streams on its connection too, for up to a second. A second connection for opening cannot help,
since a stream belongs to the connection that opened it.

## Decoding

The reader never reuses a buffer, so keys and values point into it and the caller may keep them. Copying each string out is the
usual way, and makes a kept key pin only itself, but nearly halves the speed (`-bench Decode`, one core, keys of 24 bytes):

| Reply | In place | Copied |
|---|---|---|
| 2,720 values of 256 bytes | 879 MB/s, 24 allocations | 506 MB/s, 10,936 |
| 256 events of one such change | 703 MB/s, 3 | 405 MB/s, 1,539 |
| 8,000 values of 16 bytes | 384 MB/s, 24 | 259 MB/s, 32,056 |
