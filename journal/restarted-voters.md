# A restarted voter keeps its Raft id

The design says that a node with an empty disk, or with less than the leader remembers, rejoins under a new Raft id. That is the usual advice, because
the leader keeps each follower's match index for its whole term, and the library panics when a heartbeat commits past the end of the log.

## Why not

- A new id is two changes of voters, and they need a majority *without* the node. With two voters there is none. With three and one more down, there is none either, just when it is needed.
- An old disk that nobody detects must already be safe under its old id. That is what the reports and the floor are for. An empty disk is only the oldest disk there is.
- Node ids in the map, in handshakes and in Raft would part ways.

## What we do instead

The only thing that the new id bought was a leader that forgets. A new term buys that too, and the rule already has a way to force one: reporters move to the next term
when the leader is not among them. So the leader *vouches* for a restarted node only if its log is at least as long as the leader remembers, in the leader's own term. If it does not vouch,
the reporters move on, and the next leader starts from nothing. The cost is one election, in which no client waits.

Comparing only lengths is not enough. An old disk can hold *other* entries at the same indexes, and a heartbeat would commit them.

## Holes that we found on the way

- **Who votes may have changed since the disk was written.** A node from a three-node past would ask two of twelve. Reports carry the voters of the reporter's map and of its log, and the
  node needs enough reports under the newest, and under any change that may have been committed.
- **An acknowledgement of the earlier boot can arrive after the leader has vouched.** Boot ids are random, so they give no order. The listener therefore speaks last in the handshake: a connection that
  carries anything was accepted while its dialler lived, so the order of acceptance is the order of boots, and a later connection closes an earlier one.

We thought that these two were all. The simulator's family of schedules for this rule found four more, listed in [bugs.md](bugs.md), and later [two around changes of voters](changes-of-voters.md).

## Elections

The library draws its election timeout from `crypto/rand`, which a simulator cannot replay and which splits votes among 60 nodes. We tick only the leader. A follower forgets a leader that is silent for the failure
timeout, or whose connection closes, and voters then campaign 30 ms apart in the order of their ids. A killed controller is thus replaced while the leases that it held are still running out, and costs nothing extra.

## How long to wait before voting

A candidate counts votes for a fixed time, and a restarted voter outwaits that. It was a second. After a power cut of all nodes that wait is most of the outage, and in one seed of some 10,000 a cut of 375 ms
outlasted a gateway's timeout of 1.8 s: 1,060 ms of waiting, 165 for reports and the election, and 200 for recovery and refills on slow disks. It is now 750 ms. The price is that no controller can be elected
while a majority's syncs take longer than that, which is near the second after which a disk counts as hung anyway.

## Asking twice

That wait trusted the candidate's clock. One that was paused with its clock stopped woke with a vote that still seemed fresh, though its voter had since come back on an old disk. With five voters, none of that voter's reporters need have heard of the term.

| Design | Result |
|---|---|
| Each reporter remembers the boots that it has reported to, and names them in its votes | Not built. It must keep them on disk, and boot ids have no order. |
| The leader's first entry confirms its election | Wrong. Two leaders of one term would already have sent different entries. |
| **The candidate asks again once it has a majority, and counts only those answers** | Chosen. It costs an election one round trip and no sync, and the messages are the ones that level 3 has. |

After the first round a majority has the term on disk, so any later restart learns of it. If two candidates both won, a voter would have answered both second rounds with a restart in between, which comes after one of the first rounds.
The [model](vote-model.md) now has no wait after boot, and breaks a promise without the second round. The wait stays below level 4, for candidates of level 3. [Dropping it](bugs/backlog-of-transactions-after-a-restart.md) uncovered two things that had relied on it.

A new leader also used to sync its first entry before it sent it. With syncs of a second it could then lose its term for want of answers, which the changed order of events brought out. It now sends first.
