# A consumer suspects a node at once, and leaves it only when the map does

The longest wait for a stream after a failure includes the consumer's share: the time from the map changing to changes flowing
again. A killed node closes its sockets, so that case is easy. A frozen node says nothing, and stock Redis clients stay with one for
5 s to over 100 s, because only an error makes them read the map.

A short timeout does not fix this. A healthy node may park an `OPEN` for a second, and does so exactly during a failover. A timeout
under a second would abandon the node that is about to serve, and a longer one would be the whole wait.

## The choice

Silence decides nothing. A `READ` blocks for at most 50 ms, and a node that is 25 ms later than that (plus two round trips) is
*overdue*. While anything is overdue, broken or being retried, the consumer reads `CLUSTER SLOTS` every 20 ms. A stream moves when
its node is in doubt and the map names another. A false alarm costs a few map reads, so the alarm can be this sensitive.

Maps have no version, and a cut-off node keeps answering with its old one. So the reads go to each node in turn, and the map never
moves a stream off a node that is answering. They use their own connections, since the streams' may be stuck behind a parked `OPEN`.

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
