# Telling a failed node from a slow or half-connected one

A false alarm costs a role change and never a right answer, so detection is policy. It still has to settle:
a cluster that changes its mind every second serves badly, though it breaks no promise.

## The design

Nodes watch the peers that they share partitions with, and report whom they cannot reach. A peer counts as heard only when it echoes
a newer heartbeat, which proves both directions, so a one-way cut looks the same from both ends. The controller probes an accused node.
If it answers, only a link is cut, and of the two ends the one with more cut links loses its roles. If it does not, it is down.
Under [overload](overload.md), a peer may be silent for longer.
A node that fails again within 10 s gets no new roles for 2, then 8, then 30 s.

## What the drills showed

`go run ./benchmarks/operations` keeps each fault up for 20 s, on five nodes at 10,000 operations a second.

| Fault | Last role change | Longest wait for a write |
|---|---|---|
| A node can hear but not send | 0.32 s | 0.37 s |
| A node can send but not hear | 0.45 s | 0.50 s |
| The controller cannot hear | 1.6 s | 1.4 s |
| Two nodes are cut from each other | 0.30 s | 0.30 s |
| A node freezes for 0.6 s in every 1.5 s | 1.8 s | 1.1 s |

The roles settled at the first attempt. We had expected the trouble to be there, and it was with the clients instead.

**A node that is cut off must not give out its map.** A node that could send but not hear was failed over in 0.5 s. But clients could still reach it,
and its map still named it active. go-redis does not leave a node over `CLUSTERDOWN`, so it returned 858 errors in 20 s, for partitions that were being served next door.
Our own consumers kept being sent back to a mute node by its `CLUSTER SLOTS`, and one stream waited 5.4 s.

We considered three answers.

- Refuse everything without a controller, as Redis does in a minority. That would stop partitions whose copies are all connected, which need no controller.
- Close clients' connections. They would dial again, and ask the same node for its map.
- Refuse only to describe the map, and turn `CLUSTERDOWN` into a `MOVED` to a peer that has fallen silent. That peer is probably on the other side, and any client reloads its map after a `MOVED`.

We built the third (`agent/adrift.go`). A peer that refuses connections is dead rather than silent, so a cluster that has lost its majority to crashes still says `CLUSTERDOWN`.
The price is that a new client gets no map from the small side of a split, even for partitions that are whole there.

**Silence is not enough for a stuck node.** The watchdog stopped a hung node's control loop altogether. Its peers failed it over, but its
healthy workers went on answering consumers with empty batches, because ending the streams of a lapsed lease is that loop's job. They waited until
the process was killed. A stuck node now sends nothing and still ticks.

That fix was half of one. If the worker hangs with a partition's lock, the tick hangs on it too. The other workers usually follow within a second, as
each touches that partition, and a consumer leaves a silent connection at once; so the test passed, mostly. When one worker was spared, its consumers waited
5.0 s, until the drill killed the node: 3 runs in 10. The figure looked just like the consumer's own 5 s timeout, and we searched there first, in vain. The watchdog's thread
takes no partition's lock, so it now stands in for a control loop that has hung for the failure timeout: streams end, commands get `MOVED`, and the map and status
are refused. We could instead have had consumers poll the map in calm times, but that costs every idle consumer, and mends only our own.

**Most false alarms were our own doing.** Every one that we saw in planned work came from unpaced fills taking all the cores ([healing](healing.md)), or from giving
copies to a node that was still making its journal. A joining node now counts as away until its first report.

**A heartbeat must not wait for a worker.** With eight nodes to a two-core machine, flat-out load had a live node failed over every two or three seconds.
We blamed the network, and built two remedies for that, in vain ([fleet.md](fleet.md#eight-nodes-to-a-machine)). But a bare echo server on the same machine always answered within 50 ms.
A runtime trace then showed the control loop asleep for 110 to 290 ms in `Grant` and `Renew`. Waking for a heartbeat, it takes the worker's core, usually while
the worker holds a partition's lock, and the kernel is in no hurry to run a thread that has had more than its share. The loop now passes by a lock that it cannot get in 30 µs, and puts
off its round of ticks. In the same test its longest stall fell from 292 to 156 ms, and there was no failover in the 30 s after the first second.
The price is that a worker which hangs with a lock may take a second longer to silence its node.

**Spares must come from an active's own peers.** When 60 nodes split 31 to 29, some 400 partitions need a second copy at once. We first spread
those over all nodes, to share the work. That made nearly every node a peer of every other. On eight cores the heartbeats, and the test's proxies,
then starved the large side, which needs every one of its votes: it lost its controller, and 90 s later 9 partitions were serving. With spares taken from existing peers, and cheaper
proxies, all 922 that it could serve were serving after 1.8 s. We changed both at once, so we do not know each one's share.

## What is left

A flapping node is shunned for up to 30 s after its last failure, and its partitions have two copies meanwhile.
A cut between two nodes leaves the partitions that one leads on the other with two copies until it heals: nothing moves the third.
A slow disk is tested only in the simulator.

## What the fleet's changes cost a small cluster

Nothing that we could measure. On four nodes, in turn with 5cbc510, the worst of 18 waits for a write went from 0.23 to 0.26 s for a kill, from 0.46 to 0.40 for a freeze, and from 0.53 to 0.43 for a cut (581aef7).
Those differences are within what one build shows from sitting to sitting: 581aef7 then gave 0.21, 0.41 and 0.48 beside [today's figures](../docs/performance.md#failover).
