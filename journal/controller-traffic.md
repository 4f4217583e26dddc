# A controller whose queue never drained

At 1,000 nodes, 13 machines that had been cut off came back. There were twelve controllers in the next 12 s, and writes waited for all of them.
The loss of the controller's machine took four elections and 4.2 s. The simulator showed neither, since its packets were free.

## Making packets cost

Those machines pass about 6,400 packets a second, for eight nodes. So simulated machines can now share a port that takes one packet at a time (`sim.Port`).
With 100 µs a packet the trouble appeared at once, and at only 240 nodes. **We had blamed the thousand dials to each new controller, and they were the lesser part.**
The controller's port was 56% full at rest. Any event gave it a queue, and three things then kept the queue from draining:

- Raft meets each reply to a heartbeat from a voter that seems behind with an append, which is answered too. Once replies are late, every voter seems behind, and the traffic doubles.
- A report with an accusation or a proposal was repeated every 75 ms "in case it was lost". It was not lost, only queued.
- A node that came back accused all its peers, which it had not heard for a while. Each was probed, and had 20 ms to answer through a queue of seconds. So live nodes were failed over, which made more reports.

The rule that we took from it: whatever goes to or from the controller is either small and fixed, or waits for the last round to end.

## What changed

| Change | Why this way |
|---|---|
| Subscribers report, are probed and are counted through their upstream | Those connections are open already, and an upstream sends one bundle in 75 ms at most. The controller of 1,000 nodes has 224 connections, where it had 1,117. |
| A node that is down or has restarted still reports directly | One connection keeps its boots in order. Through two relays, an old report could revive a dead process. |
| Repeats of a report back off | The first still comes after 75 ms, for the report that really was lost. |
| A follower leaves out a reply that repeats its last | Raft needs one in two timeouts. Dropping a message is always safe. |
| More than 60 voters share 1,200 heartbeats a second | The controller of 101 may then be silent for 505 ms, not 300. It is one node in hundreds. |
| An accuser is probed as a witness, and the accused gets twice as long as it took | A fixed grace is too long for a quiet cluster or too short for a busy one. |
| A node that has just come back accuses nobody for 2 s | Its peers have other accusers. |
| The controller rests after a command, for up to twice as long as it took | Commands wait for each other, so they never built a queue. But back to back they filled the port, and the controller's neighbours were failed over. |

Each row below is one simulated run, in seconds. The first is from before the changes, and each of the others adds to the last.

| | Nodes, µs a packet | Controller's machine failed over | A tenth failed over | The tenth has its roles back |
|---|---|--:|--:|--:|
| As it was (5cbc510) | 1,000, 100 | not in 4 | not in 4 | not in 10, and a new controller |
| Relays, witnesses and fewer repeats, with bundles 38 ms apart | 1,000, 130 | 1.5 | 1.25 | 7.25 |
| With 75 ms (f606116) | 400, 170 | 2.95 | | the first machine was not back in 15 |
| Shared heartbeats (507756c) | 400, 170 | 1.9 | 1.05 | three live nodes were failed over |
| Resting (e0090bb) | 400, 170 | 2.05 | 1.05 | 9.15 |
| | 400, 130 | 1.35 | 1.0 | 3.8 |
| | 400, 200 | not in 3 | | |

`TestTheControllerKeepsUpOnASlowNetwork` is that run with 240 nodes, and takes `-nodes`, `-partitions` and `-per-packet`. On [the real machines](fleet.md#the-second-time) the storm was gone too, and what remained was the controller's processor time.

## Tried and dropped

Dialling a hundred voters takes several candidates' turns, so we had every candidate but the first stand back on hearing its pre-vote. Over eight elections each, the mean went from 0.62 to 0.56 s with 60 voters,
from 1.10 to 1.07 s with 101, and from 1.63 to 1.41 s on the slowest port. Some were slower than before, and split votes had been rare already: one in 24. That did not pay for a new state in the election, so it was never committed.

Keeping connections open from the likely successors to every voter would save the dials. We did not build it.
