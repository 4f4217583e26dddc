# Elections among starved nodes

## The problem

A killed controller's partitions waited 29 s among a thousand nodes, and over 50 s among 104 loaded nodes on two cores. The tester's patch let patience grow with the last vacancy. That kept the winner, which still needed 30 s.

## What the time went on

We traced every Raft message, sync and round of the control loops, and profiled both cores.

- **A thread got 4 ms of processor time a second,** by two busy loops that ran beside the nodes. A node got about 20, and the winner's control loop 6 to 8.
- Syncs took 50 to 100 ms, and were not the cause.
- Each voter sent the controller a report, a request for a permit and a call for its clock every second. Reading a second's worth took it about a second, so its rounds grew from 1 to 4 s.
- Up to ten live nodes were called slow in the first command. That made it 13 kB and not 1.5, for every node to decode and act on.
- The winner's loop spent 16 ms on deciding, and 10 on decoding a waiting command again for each poll.

## What was tried

Each row includes those above it.

| | Runs | Elections won | Failed over after, s |
|---|--:|--:|---|
| As it was | 2 | 3, 3 | not in 26, not in 50 |
| Waits that follow the lag, and one decoding | 2 | 1, 1 | 23, 21 |
| Fewer reports and repeated answers | 2 | 1, 1 | 17, 21 |
| Trials, freezes and the watchdog follow it too | 2 | 3, 2 | 25, not in 27 |
| A lag that fades over 10 s, and a pulse that is borne for three | 3 | 1, 1, 1 | 20, 16, 19 |
| The code that landed | 3 | 1, 1, 1 | 13, 13, 14 |
| With the tester's find mended, on an idle machine | 2 | 1, 1 | 8.6, 9.3 |

The first four rows were traced, which costs time. We first went by the last round trips alone. A voter's then ranged from 0.5 to 6 s within one run, and those that had just measured little gave up a controller that was pausing for 5.

We did not go by the timeout's slack, as polls and upstreams do. It is at its most from stalls of 60 ms on, so it cannot tell a busy cluster from this one.

With 40 nodes on the same two cores, the failover took 1.9 and 1.0 s before, and 1.7 and 1.3 s after.

A tester of this change (a model) found that long stalls, as a yardstick, hid a slow disk for 3.3 s after two pauses of all nodes, where it had been found in 0.6 s. They now count only while the last round trips show a lag. To count them among any over 16 voters left the bug with 18. `TestWhoIsSlow` has the case.

## Why not five seconds

A failover needs a hundred handshakes each way, and then five rounds of questions to all the voters: a pre-vote, two for the vote, and two commits. Here the handshakes and the pre-vote took 1.1 to 3.8 s, each round of the vote 0.6 to 2.5, and each commit 2 or more.
That is processor time on one thread, which no wait can shorten. The machine gives each node a fiftieth of a core, and a resting node alone takes most of that.

Two designs were not tried. Keeping the next candidate connected would save at most the handshakes. A voter with no copies that stands first gains only on a core of its own, since here its thread would get the same 4 ms.

## A control loop that stands

On saturated machines [a restarting node's control loop stood for 2 s](fleet.md#the-last-check), and the watchdog called it stuck. These runs showed the same seven times. In every stack the loop was runnable, and had only been waiting for a core, twice while decoding. At 4 ms a second, a task of 8 ms is enough.
The watchdog now waits a lag longer. A node that has just started has measured none, so it can still be called stuck until its task ends.

## With four nodes

`benchmarks failover` ran on three cores at 10,000 operations a second, with eight trials of each fault and four calm ones. The second build also has other fixes, and met more noise.

| Slowest request, ms: median and worst | Calm | Kill | Freeze |
|---|--:|--:|--:|
| 83948eb8 | 14, 21 | 51, 55 | 88, 110 |
| With the lag | 29, 70 | 48, 70 | 95, 154 |
