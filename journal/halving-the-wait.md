# Halving the wait at a failure

## Where the time went

At 1b2439f8, four nodes on six cores served 157,000 operations a second through a gateway of four workers. Times are ms from the fault, in six trials of each.

| Step | Kill | Freeze |
|---|--:|--:|
| First accused | 1 to 4 | 49 to 51 |
| Declared down | 4 to 7 | 53 to 54 |
| Proposed | 6 to 8 | 54 to 56 |
| The nodes have the map | 9 to 13 | 56 to 61 |
| All 768 epochs serve | 18 to 22 | 64 to 72 |
| The slowest request or stream took | up to 40 | 91 to 110 |

We had expected the epochs to be the cost. A profile of the 150 ms after a kill gave them about 5 ms of each control loop, and the reopening of streams 4 ms of each worker.
But the slowest request of a freeze ended 35 to 60 ms after the last epoch served.

By then the application has a backlog, and sends 8,000 requests at once. The nodes answer about 300 a millisecond, in the order of their links. One pass through that queue costs the oldest requests nothing.
A write behind a read of its own connection and partition took two passes, since the gateway held it until the read was answered.

## The changes

| Change | What it gains by itself |
|---|---|
| **The timeout is 35 ms under a steady load** (`detect/steady.go`) | The verdict comes at 37 or 38 ms on a quiet machine, not 53. On a noisy one it came at 42 to 50. |
| **No trial for a node with two accusers** whose port refuses the controller, or that has never reported to it | A sixteenth of the timeout, which is 3 ms. Among starved nodes, 300 ms. |
| **A pre-vote that came a moment early is answered** once the voter loses the leader too | One turn of 5 ms, when it happens. Not timed apart. |
| **The next map is worked out during its sync** | The decoding, about 1 ms. Not timed apart. |
| **After a fault, reads ahead of a write are sent again with numbers,** so the write goes with them (`gateway/order.go`) | A pass through the backlog. With the timeout, it took a freeze from between 97 and 103 ms to between 75 and 105. |
| **Writes that were waiting already start as soon as the map comes** | Those were then the slowest request, in a trace of every request. |

The timeout stays at 50 ms at rest, in a load's first second, and after any stall of 17 to 50 ms, since that is when live nodes were taken for failed. What is given up is the first stall of 38 to 53 ms on a quiet, busy machine. It is now a failover, after which the timeout is 50 for ten minutes.
Below 35 ms, the benchmark's hiccup would be a failover too.

Tried and left out: telling gateways the map before the branch records are appended. It can gain under a millisecond, and a scenario then failed in 2 seeds of 24 that we did not trace.

## The floor

This is worked out, not measured. A freeze needs the timeout, a trial of 3 ms, a sync for the map, and two round trips and a sync for the epochs: about 42 ms. A kill needs about 5.
Today 13 to 17 ms pass from the verdict until every epoch serves. The backlog adds 20 or more, since the first node to serve frees connections whose batches then queue on the others.

Not tried: sending the branch record with the first message of an epoch, a command that names the failed node in place of 768 entries, and holding the backlog in the gateway until all epochs serve.

## Where it stood at 70b4cc5f

The two commits took turns, for six trials of each event, or three at 100,000 operations a second with the round trip. They differ by much other work too.

| Slowest request through a gateway; median / worst, in ms | 1b2439f8 | 70b4cc5f |
|---|--:|--:|
| Kill | 37 / 43 | 35 / 46 |
| Freeze | 101 / 112 | 73 / 100 |
| Freeze of the controller | 103 / 111 | 75 / 78 |
| While healing after a kill | 42 / 74 | 57 / 78 |
| Kill, with a round trip of 1 ms | 37 / 49 | 45 / 64 |
| Freeze, with that round trip | 107 / 109 | 87 / 93 |

**The targets of half for a kill and 0.55 for a freeze are missed.** A frozen controller now costs no more than another node. No trial had a false failover, which says little about half an hour of surges.
A kill's verdict comes 4 ms sooner, but its epochs serve no sooner, and we have not traced why.

Healing has got worse, also untraced. After a kill, write p99 is 3.5 times what it was before, against 2.0; after a freeze, 1.8 against 1.7. The target is 1.5.
The slowest stream while healing takes 89 ms after a kill and 62 after a freeze, against 56 and 41.

## A second look

Four nodes on six quiet cores served 150,000 operations a second through a gateway, and the two commits took turns. Times are ms from the fault, as medians of nine trials. Calm trials took 12 to 26.

| Step | Kill, 1b2439f8 | Kill, 99758c2a | Freeze, 1b2439f8 | Freeze, 99758c2a |
|---|--:|--:|--:|--:|
| Declared down | 5 | 2 | 53 | 39 |
| The controller has told its copies | 12 | 8 | 59 | 45 |
| All epochs serve | 21 | 18 | 70 | 51 |
| The slowest request, and the worst of those | 30, 40 | 29, 36 | 93, 112 | 73, 100 |

So 11 ms of a kill and 22 of a freeze came after every epoch served. The slowest request was mostly in the first batch of the backlog, which waits for all three nodes. We guessed that the rest of the backlog got in its way.

We built four remedies into one program, each switched by a bit of the second in which the fault fell. So 27 kills and 27 freezes judge all four, at 24f3bbe8. Each cell is the median with the remedy off and on, whatever the others were.

| Remedy | Kill | Freeze | Kept |
|---|--:|--:|---|
| The gateway starts nothing until what the fault held up is answered, for 10 ms at most | 31, 29 | 69, 82 | No |
| It then starts two commands for each answer, for 40 ms at most | 29, 31 | 76, 74 | No |
| It holds no reply back for the rest of its batch meanwhile | 32, 29 | 73, 76 | No |
| **Consumers' requests wait 35 ms after a new epoch** | **32, 23** | **81, 66** | Yes |

**The guess was wrong: it was the consumers.** Two of them reopen 1,536 streams on the same workers, and go to the front of the line. A profile had given that only 4 ms of each worker, and we had passed it over. Why it costs the slowest request more was not traced.
The price is that the slowest stream takes 68 ms in place of 45 after a kill, and 117 in place of 103 after a freeze. Other delays were not tried.
The trial delayed consumers after any epoch. What we kept does so only when a failure gives a node 32 or more at once. [In turn with 1b2439f8](figures-before-fe426946.md#failover), that took a kill from 31 ms to 25, and a freeze from 98 to 67.

| Other change | What it gains by itself |
|---|---|
| A command names each distinct change once, with its partitions | From deciding to proposing took 0.1 ms in place of 0.5, in traces on a busy machine. Decoding, which took 0.9 ms of each node, was not timed again. |
| A member's first records go in the packet of its `Start` | One round of a worker. Not timed apart. |

The verdict is still followed by 12 to 16 ms until all epochs serve, so neither shows in the total.

**Of the two regressions, healing remains.** At 99758c2a, after a kill, write p99 while healing was 2.5 times what it had been in both commits, with ranges of 1.6 to 4.3 and 1.6 to 4.7. After a freeze it was 1.9 and 2.0.
The slowest request while healing after a kill was still longer, at 43 ms against 35. A profile gives a fifth of the nodes' time then to their control loops, and a twelfth to the returning node's load, which now overlaps its refills.
At 6b216663 it was 59 against 36, and p99 rose 2.7 times against 2.3. We have not shown that those are the cause.
With a round trip of 1 ms, a kill took 36 ms at 24f3bbe8 (worst 54) against 41 (worst 65), in nine trials each.

**Surges.** In 24 of each, from rest to all that the cluster takes, neither 1b2439f8 nor 52fea6c7 failed a live node over. That is under two minutes of load, and not the half hour that was wanted. [Virtual machines that stop](bugs/hiccups-failed-nodes-over-for-ever.md) did cause some.

### What is left above the floor

A freeze cannot take less than its verdict at 39 ms, two syncs, four round trips and a calm request, which is about 48. A kill cannot take less than about 11 by the same sum, and a calm trial's slowest request already takes longer than the target of 15.
We are at 67 and 25, so **both targets are missed.** These designs were reasoned through, and not built.

| Design | Would gain | Why not yet |
|---|---|---|
| Send the log's tail with `Open`, and let the member find where they agree | A round trip and 1 to 2 ms, also for each epoch of healing | A member reads its active's clock by the round trip from `Position` to `Start`, before it takes the branch record. And the acknowledgements of a refused offer must not count. |
| Give gateways the map before the epochs begin | Nothing | In our traces they already have it before the first epoch serves. |
| Seal when the command is logged, before its commit | A sync | A command that is then lost leaves copies sealed at an epoch that another command will use. |
| Drop the trial when the controller is itself an accuser | 3 ms of a freeze | It is the same as a timeout that is 3 ms shorter. |

## A third look

| Change | Why |
|---|---|
| [A restarted node loads before it is refilled](healing.md#a-restarted-node-loads-first) | By itself, it took healing's slowest request from 55 ms to 31. |
| [Epochs open in one round trip](offers.md) | It is the first design in the table above. |
| Streams wait 10 ms and half the time for which requests were held up, and 35 at most | A kill leaves little backlog, so its streams had waited about 20 ms for nothing. A freeze's wait as long as before. |

The last two were [timed apart later](#six-designs-each-by-itself). All three then took turns with 1b2439f8, at 150,000 operations a second through a gateway, with five kills and five freezes on each of four clusters.
**The host was busy.** In a run of about 70 s the machine's cores waited for it for 3 to 102 s in all with 1b2439f8, and for 3 to 315 with 8cb4d78c. In the quiet sittings that was mostly under 1.

| Median / worst of 20 trials | 1b2439f8 | 8cb4d78c |
|---|--:|--:|
| Kill: slowest request, ms | 48 / 72 | 36 / 76 |
| Kill: slowest stream | 58 / 74 | 52 / 92 |
| Kill: slowest request while healing | 45 / 283 | 54 / 181 |
| Kill: write p99 while healing, over before | 2.2 / 16.6 | 2.5 / 4.9 |
| Kill: seconds until every copy is back | 3.0 / 4.2 | 3.3 / 6.9 |
| Freeze: slowest request, ms | 109 / 158 | 82 / 124 |
| Freeze: slowest stream | 118 / 158 | 126 / 180 |
| Freeze: slowest request while healing | 58 / 123 | 48 / 97 |
| Freeze: write p99 while healing, over before | 1.7 / 4.9 | 1.6 / 3.1 |
| Kill with a round trip of 1 ms; three trials | 67 / 142 | 38 / 92 |
| Freeze, likewise | 133 / 209 | 90 / 96 |

**The targets for a kill, a freeze and p99 while healing are all missed.** Streams no longer wait longer at a kill than with 1b2439f8.
This sitting does not confirm the gain in healing: its slowest request is still above 1b2439f8's, and a freeze's streams are slower too. Only five quiet trials show that gain, so this needs repeating on a quiet machine.
The rows with a round trip flatter us, since the cores waited for 77 s with 1b2439f8 and for 6 with 8cb4d78c.

Just before these changes, c3afa3ea took turns with 1b2439f8 in a quiet sitting, for six trials each. A killed controller took 28 ms (worst 32) against 37 (47), and a cut 62 (82) against 94 (101).

One round trip less leaves the floors at about 47 and 10 ms. A kill's target is about a calm trial's slowest request, which was 14 to 28 ms in that sitting.
From a verdict on a killed controller to the map took 5 to 7 ms, of which deciding is about 1. We did not shorten that, nor make a false failover cheaper in any way but the epochs.

On sixty machines, a node whose host took much of its time was found slow nine times in five minutes. [That has been mended](bugs/slow-node-kept-getting-its-roles-back.md).

## Six designs, each by itself

At 6d6e19e0 six switches changed from trial to trial, through half of their combinations, in 36 kills and 36 freezes. The load was as above, and the cores waited up to 45 s in a run of 85.
Each cell is the median without the design and with it, whatever the others were, in ms. Only those in bold differ by over twice their standard error.

| Design | Kill | Freeze | Slowest request of a kill's fills | Write p99 while healing, over before: kill; freeze | Also |
|---|--:|--:|--:|--:|---|
| Epochs open in one round trip (kept) | 27, 26 | 71, 70 | 35, 32 | 1.9, 2.0; 1.8, 2.0 | A kill's epochs open in **11.2, 7.6** |
| Streams wait from 10 ms, not always 35 (kept) | 26, 30 | 71, 70 | 35, 33 | 2.0, 1.9; 1.9, 1.9 | A kill's slowest stream takes **65, 48** |
| A link's turns do not grow with its backlog | 25, 29 | 69, 72 | 32, 37 | 1.9, 2.1; 1.9, 2.0 | |
| Catching up has 48 KiB in flight, not 512 | 25, 26 | 70, 70 | 33, 33 | 1.9, 2.0; 1.7, 2.1 | |
| Waves of 16 fills every 25 ms, not 64 every 100 | 27, 26 | 72, 70 | 33, 34 | 1.9, 1.9; 2.0, 1.7 | A freeze leaves two copies for **1.8, 2.1** s |
| Four times the garbage allowed | 28, 25 | 71, 70 | 36, 32 | 2.2, 1.7; 2.1, 1.7 | |

We had expected most from short turns, since a write in a backlog passes through a worker five times, and from small packets, since a wave's records reach one worker all at once. Both guesses were wrong.
One round trip does what it was built for, but the slowest request hardly feels it. The shorter wait of streams may cost a kill 4 ms, which these trials cannot tell from noise.
More garbage leaned the right way in every column, as it did [once before](healing.md#a-restarted-node-loads-first). It does not reach 1.5 either, and lets the heap grow to five times what is live, so we left it out. `GOGC=400` gives it to a node with memory to spare.

## The floor of each step

At 62e4962e, on a quiet host, a kill took 25 ms against 1b2439f8's 34, and a freeze 64 against 97 ([all the figures](figures-of-v0.4.md#failover)). At fe426946, on a busy one, they had taken 32 against 31, and 74 against 95.
No change in between aimed at those two figures, so the host is the likely cause.

To measure the floor, we ran the same trials at 10,000 operations a second, where little queues. Times are ms from the fault. At full load on loopback they are the middle of four runs' medians, and otherwise medians of three or four trials.

| | Accused | Declared down | Copies told | All epochs serve | The slowest request took |
|---|--:|--:|--:|--:|--:|
| Kill, 1b2439f8 | 1 | 6 | 12 | 22 | 34 |
| Kill | 2 | 3 | 9 | 17 | 25 |
| Kill, light load | 1 | 1 | 5 | 10 | 10 |
| Kill, round trip of 1 ms | 3 | 4 | 12 | 20 | 27 |
| The same, light load | 2 | 4 | 10 | 19 | 19 |
| Freeze, 1b2439f8 | 50 | 54 | 59 | 71 | 97 |
| Freeze | 36 | 41 | 46 | 52 | 64 |
| Freeze, light load | 37 | 49 | 53 | 60 | 63 |
| Freeze, round trip of 1 ms | 60 | 71 | 77 | 89 | 110 |
| The same, light load | 36 | 41 | 47 | 59 | 61 |

| Step | What it cannot do without |
|---|---|
| Accused | The port's closing, 0.5 ms, or the timeout of 35 |
| Declared down | Half a round trip, and for a freeze a trial of 3 ms |
| Copies told | Deciding, 0.9 ms (`BenchmarkDecidingAFailover`); a round trip and a sync; 1.6 ms of each node to start its epochs |
| All epochs serve | A round trip and a half, and a sync. The log tells of it only after a round of ticks, which takes 1.4 ms. |

**A kill's floor is 10 ms with no load, and its target is 17.** The other 15 ms are waits for busy cores and workers, and with no fault at all the slowest request of 1.7 s takes 18. None of the ten designs that we switched from trial to trial took it below 23.

**A freeze's target of 53 is the floor itself,** since its epochs serve at 52, and the best of three trials at a light load took 52. Only a timeout below 35 ms would reach it, and a hiccup would then be a failover. Why the other two trials' verdicts came 12 ms after the first accusation was not traced.

**With a round trip of 1 ms the floors are 19 and about 60.** The proxies that add it cost time too. At full load write p99 was then often 30 ms in both versions, and the first accusation came at 60 ms (worst 79), against 1b2439f8's 51 (55). We take it that the stalls had raised the timeout. So there **a freeze has gained nothing.**

**A killed controller** is declared down at 10 ms, in place of 3, since an election comes first. That is 1.2 times another node's kill, where 1.1 would allow 2.5 ms. A frozen one's election runs during what would be its trial.

**False failovers** pull the other way from a freeze. A machine that stops for 50 to 100 ms [cannot be told from a frozen one](bugs/hiccups-failed-nodes-over-for-ever.md) at 53, so on such machines only one of those two targets can hold. The [six in half an hour](../docs/fleet.md) each came while a host took half of a machine's cores. That run was not repeated.
