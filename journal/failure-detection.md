# Telling a failed node from a slow or half-connected one

A false alarm costs a role change and never a right answer, so detection is policy. It still has to settle:
a cluster that changes its mind every second serves badly, though it breaks no promise.

Nodes watch the peers that they share partitions with. A peer counts as heard only when it echoes a newer heartbeat, which proves both directions,
so a one-way cut looks the same from both ends. The controller probes an accused node. If it answers, only a link is cut. [The architecture](../docs/architecture.md#noticing-a-failure) has today's rules.

## From 300 ms to 50

At 679f921 a frozen node was suspected after 291 ms of the 341 that writes waited. A prototype with a fixed 60 ms showed that 85 was possible, and why it could not ship:
it sent five times the heartbeats, and on sixty two-core machines it failed over five live nodes a minute. There the p99 round trip was 26 ms, and replays needed 125 ms for no false alarm. Three ideas replaced it (da339a3).

**Ask when it matters.** Heartbeats stay as rare as they were. A write that has waited a quarter of the timeout makes its node challenge the peer. The control loop answers, so a slow disk or a busy worker is no silence.
An idle node sends as many packets as before, 68 a second in a simulated cluster of 144, and wakes as often. Nobody waits for an active that only leads, so a peer that is serving clients is also challenged when its promised heartbeat is late.
We first counted any work as serving, and a sudden queue just after a cluster formed then failed over five nodes of 24 for nobody's benefit. While a peer's workers acknowledge writes, its late control loop is borne.

**Measure what comes back.** The old slack was eight times the worst round trip, so one 35 ms pause made the next freezes take 268 to 305 ms. Now the second longest separate stall counts, and of the second worst peer.
A round trip alone misses most of a pause, since a node that thaws echoes the newest heartbeat that it finds. So each heartbeat says when the next is due, and lateness counts too. That also ended the need for nodes to agree on `failure-timeout`.
We had planned to put shared timing in the map, and found none left to put there.

| The timeout for stalls of s | At 70% of peak, s is up to 15 ms | Sixteen nodes on two cores of a busy host, twice 40 s |
|---|--:|--:|
| 6 s (1b2741b) | up to 90 ms | 5 suspicions, 1 failover |
| 4 s | up to 60 ms | 11 suspicions, 1 failover |
| 4 s, or 12 (s − 10 ms) if more (44d8f9a) | up to 60 ms | Not run there. On a quiet host, 70 s: 1 suspicion, no failover |

The middle column is worked out from the first row's logs. In the first row's failover, stalls of 20 to 27 ms came before one of 360. No single factor suits both a busy machine and an overloaded one.

**Do not wait twice.** Two accusers have each waited a timeout, so the trial's floor fell from 20 ms to a sixteenth of the timeout. An accuser that is itself accused is no second witness, which keeps a queue that delays everyone from convicting anyone.
A cut link is believed only once the accusation has outlasted the accused's answer. Without that, a node that woke from a hiccup answered the controller a moment before its accusers, and lost its roles for a cut that never was.
Time alone was not enough. With a sudden queue of 20 to 80 ms on every link, the report that took an accusation back was still on its way, and 16 nodes changed roles in 3 seeds of 20. The one seed of our test had hidden that.
Now the accuser is probed, and only its answer counts: no change in 72 seeds, and a real cut is mended after 106 ms, as before.

Elections start on suspicion, with turns 5 ms apart and not 30. With nine nodes a frozen controller still took 82 ms, since the first in turn shared no partition with it and had noticed nothing. Its peers now go first: 57 ms.
The short turns also had a lone voter with a 20 ms disk stand again before its candidacy was saved, 50 times in a row. The simulator found that.

| From the fault to the new map on every survivor; simulated, under load; ms | 4 nodes | 9 nodes |
|---|--:|--:|
| Kill | 5 | 5 |
| Kill of the controller | 9 | 8 |
| Freeze or cut, also after a 35 ms hiccup | 54 | 54 |
| The same, of the controller | 58 | 57 |

With real processes the targets for the slowest request are **missed**. These are from `go run ./benchmarks failover`: four nodes on six cores of a quiet machine, at 70% of peak.
Peak here was the rate at saturation, which is more than the cluster holds with a write p99 of 10 ms.

| Median / worst, in ms | Before (8465627), one trial | cbecc05, four trials | 44d8f9a, three or four | Target |
|---|--:|--:|--:|--:|
| No fault | 30 / 47 | 28 to 40 / 51 | 36 to 46 / 47 | |
| Kill | 93 | 67 / 75 | 62 / 89 | 50 |
| Kill of the controller | 104 | 73 / 91 | 65 / 74 | 70 |
| Freeze | 356 | 108 / 118 | 138 / 1,095 † | 100 |
| Freeze of the controller, after a hiccup | 562 | 139 / 180 | 151 / 203 † | 100 |
| A limp, on nine nodes; two trials | | 155 / 205 | | 100 |

† The host took cores from the machine during these, and its peak was a third lower. We have no timeline for the 1,095. No trial had a false failover.

In a typical freeze the peers accused at 50 ms, the verdict came at 53, the controller had the map at 59, and new epochs served from 65. The slowest request took 102.
At 44d8f9a the controller had the map 9 to 28 ms after a kill, and 56 to 73 ms after a freeze in six of seven traced trials; the seventh took 148. So most of what is left comes after the map:
three nodes work off the backlog of four, on top of a tail that is 30 to 50 ms with no fault. In the one limp that we traced, the slowest request was still waiting to be sent just after the first second.


On nine four-core machines at 150,000 operations a second, with round trips of 3 ms or more, 130 s under load brought three lone suspicions and no failover (5177a50).
The slowest request took 155 ms with no fault, 154 for a kill, 131 for a limp, which was declared after 0.77 s, and 267 for a freeze, at its thaw.

## A killed node's sockets

Linux frees a dying process's memory before it closes its files. A robust futex tells a watcher of the death in 0.2 ms, but the watcher would need its own way to the peers, and clients would still wait.
It is simpler to make the death cheap: a second process shares the memory and nothing else, so the dying one only drops a reference. It takes a few lines of assembly, since Go cannot start such a process.

| From the kill to the peer's end of file; medians of three; ms | Alone | With the heir |
|---|--:|--:|
| 256 MiB, huge pages | 3 | 0.5 |
| 2 GiB, huge pages | 17 | 0.5 |
| 256 MiB, small pages | 64 | 1.2 |
| 2 GiB, small pages | 460 | 0.5 |

The kernel kills both when it is out of memory, and silence then does the job. The arm64 version has been built, but not run.

## A node that limps

One machine of sixty lost half its processor time to its host. Its slow round trips earned it the full slack, the fleet's p99 went to 5–10 s, and status said healthy. So a peer's own stalls now earn it nothing, and it is compared with the other peers.
The measure is the control loop's delay and the syncs', and not the clients' latency, which a hot partition raises wherever it goes. A node that does more work than its peers is allowed more in proportion.

- A node that stops for 150 ms in every 200 was first reported for its disk, since a sync that spans a stop looks slow. Its own late wake-ups now name the cause.
- A controller of 240 nodes fills its machine's network by itself. It was found slow, resigned, and took the trouble to the next machine. Its machine's network is now excused in large clusters.
- A node whose syncs hung kept its old map, since Raft applies nothing that is not on disk. We thought of shutting it to clients, but when a shared disk stalls that would shut every node. It now takes the map from the controller, as a node without a vote does.
- Taking a suspected node back at once never let the drill's flapping node settle: 589 role changes in 8 s. From its third failure it must stay up for 2 s first.

## Two faults at once

Each rule for a slow node was made for one, and with two they fought. They are now in `controller/slow.go`: which copies are members, which are filled, and which only follow.

**Following.** A disk with syncs of 200 ms takes 8 MB of writes a second, and another member is killed 7 s later. These are single runs of nine processes on four cores.

| The slow node | Longest outage | Writes in doubt |
|---|---|---|
| is sent nothing | 3.2 s | 21 |
| follows | 4.6 s | 14 |
| follows, with 16 times the window | 1.1 s | 0 |

We had guessed that following would be enough. But a copy that catches up may have only 512 KiB unsynced on a link, so that members' writes do not queue behind it, and with such syncs it fell behind as before. A disk that is slow in bytes would fill the larger window, so a node follows nowhere while any partition needs it.

- The active must not admit a follower, and the entry has no field to say so. Both ends work it out from the map (`DoesWithout`), and a node's report says that its actives do. Under an active of v0.5.0 nothing follows.
- At first only a slow disk followed. [Now a slow processor or network does too.](bugs/a-slow-node-was-left-behind-and-then-needed.md#a-slow-processor)

**More than a third.** Among nine simulated nodes we slowed two, three or four, by disk or processor, with 24 seeds. With two or three, no partition had a new epoch between 3 and 6 s after the last fault, or once spares stood in. With four the cluster counts as overloaded, and the slow nodes get their roles back. [One seed never settled](bugs/a-slow-spare-undid-the-verdict.md).

## A node that slept through its heartbeats

With the timeout at 50 ms, a test that floods a quiet node with 100 MB of requests had a live node failed over in 2 runs of 11. We suspected the collector. To find out, we had each node dump the runtime's flight recorder whenever its control loop woke 35 ms late.

In three dumps of four the control loop was parked in Go's poller, its alarm had rung, and no thread was looking. On a quiet node every loop [parks there](node-costs.md#waking), and one thread watches for them all. When the worker woke, that thread ran it.
The runtime's monitor would have stood in, but it sleeps until someone makes an ordinary system call, and our sockets use raw ones. Each gap ended exactly when the worker began a write to the journal.
In a test of that alone, the other loop slept for the whole five seconds that we let it.

We first had a worker call for another thread whenever it woke (40bdf41). The flood then passed 21 runs of 21, on a machine with twice as many runnable threads as cores. But that cost an idle node with two consumers about 1% of a core.
Now a loop calls only once it has read 1 KiB or run for 1 ms.

The other cause was mended [later](pauses.md#nobody-else-waits-for-a-huge-page). On that machine, the first touch of one huge page took 45 to 75 ms. If the control loop touches it, the node is silent for that long. If a worker does, it cannot be preempted, and a collection that must stop all threads stops the control loop meanwhile.
A test that builds sets of a million members failed 4 runs of 21 there at 50 ms, so for a while it had a timeout of 300. We did not build the other way on, which is to answer challenges from a thread outside the runtime, as the heir is.

A controller that pauses has the opposite trouble. Each pause of 75 ms began its count of a node's silence again, so one that kept pausing never missed the reports of a node that nobody else watched.
In one simulated run such a node had moved, and waited for ever to be taken for down at its old address. The times between pauses now add up too, to a limit three times as long.

## What the drills showed

These figures are from before the timeout was measured, when it was 300 ms.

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

We built the third (`agent/guide.go`). A peer that refuses connections is dead rather than silent, so a cluster that has lost its majority to crashes still says `CLUSTERDOWN`.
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

A node whose workers get half their time while its control loop is served promptly is not found slow. Nor is one that adds under 50 ms.
One slow link between two sound nodes is blamed on neither. Below 50 ms the timeout would have to tell a failure from a 35 ms hiccup, which nothing can.
A cut between two nodes leaves the partitions that one leads on the other with two copies until it heals: nothing moves the third.
A slow disk and a slow network are tested only in the simulator.

## What the fleet's changes cost a small cluster

Nothing that we could measure. On four nodes, in turn with 5cbc510, the worst of 18 waits for a write went from 0.23 to 0.26 s for a kill, from 0.46 to 0.40 for a freeze, and from 0.53 to 0.43 for a cut (581aef7).
Those differences are within what one build shows from sitting to sitting: 581aef7 then gave 0.21, 0.41 and 0.48 beside [the figures at 679f921](figures-at-679f921.md#failover).
