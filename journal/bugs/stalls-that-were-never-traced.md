# Stalls and false alarms that had never been traced

**Found by** earlier runs on fleets and in tests, and picked up in a reading of the journal (by a model). Each was tried again with real processes on four cores of one machine. That is far smaller than the fleets, so a miss here proves little.

| What was seen | What was tried | Result |
|---|---|---|
| Live nodes failed over under flat-out load | 12 nodes on two cores, 720 connections, 50 s | None |
| | 16 nodes on two cores, four bursts from rest | Two, each back within 55 ms, and no errors |
| A restarting node's control loop stood for 2 s | Two restarts under load, with 16,384 partitions, on one core with 12 busy loops | Not seen |
| A write to a database above 0 waited 11.5 s after a power cut of 6 s | Nine nodes killed for 6 s, four times, through a gateway | Databases 0, 1 and 2 each took a write 1.1 to 1.3 s after the start, within 0.07 s of each other |
| Writes stalled for 3 to 4 s in the status page's test | Its load, without the browser, through 12 kills and returns | The slowest of 33,862 writes took 57 ms |

**The false alarms.** Both came with timeouts still at their resting 50 ms, and a node silent for about 100 ms on a core that it shared with seven others. Until it answers, that is a freeze, so only a longer `failure-timeout` avoids the first.
`e2e/known/burst_fails_a_live_node_over.py` shows the first, with busy loops on a node's core. Those that keep coming [raise the timeout](hiccups-failed-nodes-over-for-ever.md).

Time slices of 0.1 ms were tried for all of the nodes' threads, set by `sched_setattr` in a wrapper, so that one that wakes runs ahead of the loops. In two runs of five bursts of 100 loops, the logs showed 5 and 4 failovers, against 6 and 7 without.
With 20 loops they showed none, against 0 and 1. That is no cure, so it was not built in. Giving them to the control loop alone was not tried: it has no thread of its own.

A session of its own for each node, by `setsid` in the case, did cure that case: no failover in two runs of five bursts, against 5 and 4. That fits Linux's autogroups, which then give the node as much time as all the loops together.
It was not built in. A node would lose its terminal and Ctrl-C, and the call fails for a shell's job. Nor can it help if the burst is in the node itself, or at its hypervisor. The known issues give it as a remedy.

**The 11.5 s** is 6 s of cut and 3.3 s of loading and recovery, which leaves about 2 s unexplained. Nothing here sets databases apart. A power cut resets no connection, as a kill does, so a client's retransmissions may account for it.

**The stall** has the length of a [lost wake-up](../fleet.md#what-those-misses-were) that was fixed earlier, in which a lone write waited for its deadline of 4 s. That is a guess.

**No change** was made for these.

**Why the first false alarm cannot be avoided.** Take two runs of a cluster at rest. In one a node freezes for good, and in the other a burst keeps it off its core from the same moment, for longer than a failover takes. Until it runs again its peers get the same packets in both, and it can do nothing itself. So whatever fails it over in time in the first does so in the second.

**A controller that was replaced though it was not cut off,** as in 2 of 16 cuts on a fleet, did not show in four more seeds of `TestTheControllerKeepsUpOnASlowNetwork`, which cuts a tenth of 240 simulated nodes. That has no processors. A starved controller [did resign](the-controllers-post-went-round.md), which may have been it.

**A restarting node that seemed stuck for 2 s** showed again in one of five restarts among [sixty starved nodes](storms-at-sixty-nodes.md). The stacks had a thread decoding CBOR, which was runnable, and none that waited for a lock. Its cores were 1% idle, so that one was most likely waiting for a core.

**Requests of 6 s during fills** did not show in `benchmarks large --gb 0.4 --rate 5000 --events calm,add,rebuild` on two busy cores. The slowest took 443 ms. That is far less data than in [the runs that had them](../large-data.md).

## Later tries

| What was seen | What was tried, on four busy cores | Result |
|---|---|---|
| A backlog of transactions that publish lasted 20 s | Four nodes and a gateway. Eight bursts of 10,000 across partitions from 500 connections, three with a freeze of 0.5 s and four with a kill. | Each was over in 1.7 s at most. After one kill 221 were refused, and as many messages were heard as transactions succeeded. |
| A write waited 11.5 s after a power cut of 6 s | Five nodes frozen for 6 s, so that no connection was reset, and then killed and started, five times | Three databases each took a write 6.2 to 6.7 s after the freeze. No node logged a stuck loop. |
| Subscribers of live nodes were closed around overlapping faults | Three storms of role changes | Not seen |
| Requests took 6 s during fills | `benchmarks large --gb 0.6 --rate 20000 --events calm,add,rebuild`, beside 12 busy loops | The slowest took 166 ms. The one run that had 6 s also waited 118 s for its host's cores. |
