# The pulse: telling a late node from a dead one

## The problem

At a thousand loaded nodes the controller changed 15 times in 2.5 minutes, and live nodes were failed over. A hundred starved nodes on one machine showed the same.
Heartbeats come from a goroutine, and a collection stops every goroutine until each running thread has had a core. One such pause lasted 0.95 s. Of 54 traced false failovers,
30 followed a pause of over 100 ms, where chance gives a sixth. [Measured timeouts](overload.md) cannot help with the first pause, and stop at 600 ms.

## What was tried

A prototype ran 105 nodes flat out on five cores for 20 to 25 s, while 80 busy loops came and went on each core. It then froze a node.

| Design | Runs | New controllers, in all | False failovers a run | Freeze found after, s |
|---|--:|--:|--:|--:|
| As it was | 7 | 3 | 1–9 | 0.6–1.7 |
| The control loop on its own thread | 1 | 1 | 4 | 1.5 |
| And at nice −20 | 3 | 2 | 32–68 | 0.7–2.1 |
| Five voters | 1 | 0 | 6 | 2.4 |
| Timeouts of up to 2.5 s | 1 | 0 | 1 | over 4 |
| A drained controller on its own core | 3 | 0 | 12–25 | 0.7–0.9 |
| A pulse, borne for 2.5 s | 3 | 3 | 0 | 0.7–2.8 |
| That, and the drained controller | 3 | 0 | 0 | 0.5–0.8 |
| The same, borne for 1.2 s | 2 | 0 | 1–3 | 0.6–0.7 |

The first guess was that priority would cure it. Priority does not end those pauses, and it probably shortens the measured timeouts. A quick controller likewise holds quicker trials.

## The design

One thread answers datagrams from inside what the runtime takes for an endless system call, with the shortest time slice. A challenge asks it too, and so does a voter whose controller is overdue.
A stopped, dead or cut-off node has no pulse, so its timeout is as before.

**How long a late node is borne.** The prototype's 2.5 s outlast a gateway's 1.8, so a node that hung with a pulse would have left writes in doubt. It is 1.2 s from the node's last work, and 2 s at most if it goes on acknowledging writes.
Two other clocks ran out before that:

- An active gives a direct client `UNKNOWN` a second after a replica fell silent. While a peer is late, the copies get the longest slack.
- A node's forwarder waited 1 s. It passed on a calm network, and left writes in doubt with 10 ms of delay. It now waits as long as a gateway.

The first version took any change in the oldest waiting write for work. A reset connection changes it too, so a hung node was borne for 2 s, and a simulated run failed. Only an answer from its workers counts now.

**That leaves 0.55 s of a gateway's timeout.** A write that has used more before its node hangs can still end in doubt. One of 560 simulated runs showed it: a script had waited 0.54 s for lent keys, and its time ran out as the failover ended. It now gets [a tenth more](bugs/a-wait-left-no-time-for-a-failover.md).

Bearing only 0.8 s would have needed neither change, but lost a controller in one run of four (below).

**A pulse must not excuse a broken path.** A firewall may drop TCP and pass UDP. So each answer counts the node's heartbeats, and once three more have been sent and none has come, it earns no time.

**UDP, and not a connection.** The thread cannot do TLS, and each new controller would need a hundred more handshakes, just when [those are dearest](large-cluster-outage.md). The cost is a port to open.

**Signatures.** The thread may not grow its stack or call the runtime, which rules out every library's MAC. SipHash of three words is 25 lines, checked against the reference vector. Each process draws its own key,
and tells it once on each control connection, from format level 5. A key derived from the cluster's secret would have needed no level, but would have put signatures under that secret on the wire in the clear.

**CPU quotas** stop the pulse too. A node reads its control groups when it starts, and its peers add two periods to its timeout, and do not count delays that short as slowness.

## Results

The same load on 36 nodes and three cores, with the same seeds for each build:

| | Runs | New controllers, in all | False failovers a run | Freeze found after, s |
|---|--:|--:|--:|--:|
| Before | 5 | 3 | 2–9 | 0.67–1.15 |
| Borne for 0.8 s | 4 | 1 | 0 | 0.61–0.77 |
| Borne for 1.2 s | 5 | 0 | 0 | 0.66–0.92 |

Five more seeds ran on a later build, from before 38ab061e, while other work crowded the whole machine, with pauses of up to 1.2 s, and no old build beside them. They had **one false failover and one new controller** between them,
and a freeze took 0.5 to 2.2 s to find. That node had been silent for over 2 s, which no limit under a gateway's timeout can bear. That controller was found slow, and resigned. "Slow" verdicts remain, at 0 to 3 a run.

The slowest request at a kill and a freeze could not be compared: the machine was so noisy that calm trials took up to 350 ms. In the simulator both keep their old limits, and a stopped process's pulse earns it nothing.

Four nodes ran flat out for 15 s, some in control groups with a tenth of a core each. Each cell has three runs.

| Under the quota | Changes of roles before | After | Thousands served a second before | After |
|---|--:|--:|--:|--:|
| All four | 0 | 0 | 4.3–4.7 | 5.4–5.6 |
| One | 36–77 | 0 | 46–59 | **8–9** |

So a lone node that kept using up its quota set the cluster's pace, where it used to lose its roles again and again.

Its pauses are therefore excused for only 5 s in a row, and not at all within ten minutes of its being slow. Then it is a slow node like any other: it is never taken for down, and its peers are the yardstick, so a cluster that is throttled as a whole moves nothing.
In the simulator, a node that is stopped for 90 ms in each 100 whenever it has a role had roles for 5.7, 0.7, 0.7 and 0.7 s of 50, against all 50. No write failed, and the slowest took 92 ms. The table above has not been run again.

## Costs

| In the simulator, under load | Before | With the pulse |
|---|--:|--:|
| A node or controller does no work for good: the slowest write | as at a freeze | 1.23 s |
| Its control loop hangs, and the watchdog mutes the pulse | as at a freeze | 0.59 s |
| Only TCP is cut | as at a cut | 0.15–0.17 s |

A quota that is set after the start is not seen. A host that stops a whole machine stops its pulse, and macOS has none.

## Around it

**A node that flaps.** One with 3% of a core, by a quota set after its start, was refilled and failed over every 2 to 3 s, since a failure always kept it out for 2 s. That now grows to 8 and 30 s if it had been let in again.
On a scripted controller it is let in at most 7 times a minute, against 30. Of nine real nodes it was marked down 6 times in 40 s, against 12 and 13, in one run each.

That last run, on the crowded machine, also had **23 writes in doubt and 50,000 refused**, where the two before had no error. The node got all its roles back, and was not found slow for 8 s. Its peers were 100 to 200 ms late themselves, which raises the yardstick.
Its pulse may have helped it too, since that runs first whenever the quota lets anything run. This was not traced, nor repeated with the old build under the same noise.

**Consumers' dials.** In an overload some request has always just become late, so a consumer dialled a feed 20 times a second. The pace now follows how long any has been late, down to 4 a second. The first second is as for one late request.

**A lost zone** is one of several nodes, all down. It gets 30 grace periods, since a cut of 10 s began to copy a third of the data into zones that had just taken on its load. The price is five minutes on two copies.
Once one node is back the others get a minute, or they would all be rebuilt while they started. Status stays unhealthy after a rebuild, since two copies then share a zone.

## Not built

- **Voters without copies that stand first.** In the prototype such a controller had false failovers whenever late nodes were borne for only 1.2 s, and that is the limit that ships. It was not tried again.
- **Resigning for slow commits.** A yardstick that counts stalls of over 60 ms [came later](lag.md). The one controller that was replaced above resigned for its slow heartbeats, which it [no longer does among crowded peers](fleet.md#4-the-controller).
- The two known issues in `node/short_of_cores_test.go` starve their nodes with `Pause`, which stops the pulse too. They should get twins with `Starve`.
- **A real-time priority for the pulse.** By our reading of Linux's scheduler, a burst of a hundred new threads can keep even the shortest slice waiting for over 100 ms. That priority would end it, but takes a privilege. A trial showed nothing: the burst's case held in two runs with it, and in two without.
