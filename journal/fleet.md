# On separate machines: 60 nodes, then 1,000

The first runs' figures are among [those at 679f921](figures-at-679f921.md#a-fleet-of-60), and [the latest](../docs/fleet.md) are in the manual. This is what the runs taught us. The protocol held from the first: power cuts of
a node, a zone and everything lost no write. What broke was everything that one machine had made free: agreeing clocks, spare cores, and asking all nodes at once.

## Know the network first

At 1,000 operations a second on five idle nodes, write p99 was already 15 ms. The machines' packets pass through two relays in user space, which cost about 80 µs
each between them, on the node's own cores and at a higher priority. A machine sends about 6,400 packets a second at most. We suspected our own loops until we put a ten-line echo server beside a loaded node:
its p99 was 18.9 ms, and that of the node's `PING` 18.7. A write crosses that network four times, so no load could meet 10 ms here. We still do not know what 60 nodes do on a plain network.

A consumer of everything takes in about 150 MB a second, which such a machine only just can. From one that was also sending load, an echo took 54 ms at the median, against 2 from its neighbours.
With two consumers on load machines, the fleet served 1.47M of 1.5M and stream lag p99 was 1.2 and 5.7 s. With machines of their own it served all, and the lag was 55 ms.
It also spoiled our first timing of a fault. The timing run's consumer fell 131 s behind, and the recorder beside it, which keeps all that it reads, was killed for memory. Hence `--own-keys`.

## Eight nodes to a machine

Flat-out load had live nodes failed over every few seconds. We took it for a queue in the relays, since a queue outside a node makes no batch larger, and tried two remedies (3c98696).
Heartbeats measured the standing delay to each peer. A link then left that long between its frames, and a silent peer was given up to twice the time.

| 112 nodes, one run each | Write p50 at 100,000 a second | Closed loop | Partitions failed over |
|---|--:|--:|--:|
| As it was | 101 ms | 323,000 | 81 |
| Spaced frames | 93 ms | 324,000 | 30 |
| And more patience | 101 ms | 339,000 | 44 |

On 12 nodes with a machine each, spacing raised write p99 from 47 to 60 ms and cut the closed loop from 746,000 to 661,000. We removed both.
The echo server then showed that the network never stalled for 50 ms, and a trace found heartbeats waiting for a partition's lock ([failure-detection.md](failure-detection.md)).
That fix helped at 24 nodes, and did not end the trouble: 2, 15, 129 and 93 live nodes were failed over at 24, 64, 256 and 1,000. [Patience that follows the round trips](overload.md) did.

## Throughput that seemed to fall

A node served 5,160 operations a second in a cluster of 24, and 2,260 in one of 1,000. We blamed the needless failovers, and ending them changed nothing: 6,250 and 2,160.
We then read every path for a cost that grows with the cluster, and found none. We guessed that the tunnels batch less among more machines, and their counters showed too little of that.

What told was making the pipelines four times as deep. Throughput stayed the same, the servers went half idle, and every load generator used about one core, though it had been given four threads.
**It uses no more threads than it has connections to each node,** and we had given it one. With three, the figure at 1,000 nodes is 5,510.

That is still two thirds of what 24 nodes do, and the three threads are saturated in turn. With five, the load machines' tunnels are. The servers' machines are nearly saturated too, and send about as many packets
as at 24 nodes for fewer operations, so some of the fall may be real. Telling would take twice the load machines.

## Two holds that ended early

In half an hour and about two billion operations, the on-sale's checks failed once: two seats of one hold expired more than 50 ms before their 2 s were up.
Their partition had been handed over 0.9 s earlier, to a node that had just restarted. The history had been trimmed by the time we looked, so we could not read the two records' times.
But `TIME` showed the nodes' clocks spread over 64 ms. Each slews towards the median of its own few peers, and these machines' wall clocks differ by tens of milliseconds.
The clock could not jump on any one node, yet a partition's time jumped whenever its active changed. On one machine all clocks agree, and the independent checker allows 250 ms.

- Having the clocks agree better would shrink the jump and not end it.
- Holding a successor back by a fixed margin fails for the second of two handovers in a row, and makes every expiry late.
- A record cannot arrive before it was stamped, so a replica already knows a time that its active has passed. A successor now counts on from that, and makes up the difference at 0.5%.

We built the third. A hold can still be short by 0.5% while a successor catches up, which is 10 ms of 2 s. It costs two stores for each batch of records, and normally leaves a successor behind by one network delay. A partition that is recovered after all its members restarted has no such record, and uses its node's clock.

## Whatever is asked of every node

- **A consumer read 4 MiB ahead on each node,** and the indexer made one batch of all that: 6.8 GB on 60 nodes. The nodes now share one budget, and it takes 450 to 750 MB.
- **A status dialled every node at once.** After a quiet spell, 171 of 1,000 answered within its half second, and the rest were shown as down. Asked 64 at a time, all answer in 1.6 s.

## The second time

The first run at 1,000 nodes left two faults when 13 machines were cut off. Their return unseated twelve controllers, and a stream waited 21 and 35 s for a failover of 3.
The first was [a queue that never drained](controller-traffic.md). The second was probably not a wait at all.

Mock nodes showed a real fault, [a flood of maps](consumer-failover.md#a-thousand-nodes-the-alarm-fed-itself), and we mended it. Then the real fleet gave 17.6 and 16.2 s in two of four timings.
We read the second one's partition from its history: **the write that was timed had been sent as the cut began, and *applied* 16 s later.**
The load had given it up and closed the connection, but the kernel went on resending, and got through once the old node was the active again. Such a write is in doubt, so no promise was broken.
The 21 s had also ended just after a hand-back, and we had read that as a consumer that clung to the old node. The load now resets its connections, and [the manual](../docs/clients.md#resends) warns of late writes.

What was left was the controller's own slowness, which the simulator cannot show. These are the longest waits for a write in each cut of 13 machines, by the probes, in seconds.

| Build | Waits | What the logs suggested next |
|---|--:|---|
| Relays, witnesses and rests (704c8f5) | 4.6, 3.8 | Six commands for one failure, since trials began only at a decision |
| Trials begin at once (429c80f, 1b96f5b) | 3.5, 4.0, 3.5, **7.3**, **9.2**, 3.1, 2.7 | A decision on 5,000 partitions is a pause of the controller, and every pause began the trials again |
| A pause only stops their clock (691625c) | 3.2, **5.3**, 4.3 | A starved controller is nearly always paused. And 300 kB for each of 100 voters took over a second to send |
| Pauses add 300 ms at most, and large messages are compressed (c623e1d) | 4.95, 2.7, 3.7 | |

Three cuts a build cannot show what each step gained, and the margin is thin. In two of sixteen cuts the controller was replaced though it had not been cut off, and we did not find out why.
In the one that we profiled, its machine was down to 4% idle. A controller with cores of its own, or one that decides off its Raft loop, is the next thing to try.

## The last check

It took four rounds, each by a checker that had not written the code. No run lost an acknowledged write or gave a wrong read. The server's bugs all showed in one run: 144 nodes with 300 MB of history each, and a fault every few seconds.

| Commit | That run | Other runs |
|---|---|---|
| 9d846f4 | Failed: [a trim dropped other copies' history](trimming.md#a-copy-that-pins-its-segments), and pipelined stream requests took 5.4 s | Four passed |
| 3332f12 | Passed | Two passed. One broke the rule of 5 s while the recording machine itself was stalled, and passed when repeated at f6543b1. |
| f6543b1 | Failed: [a restart dropped a copy's history](trimming.md#a-restart-that-forgot-the-history) | Two passed |
| 93fadfe | Passed | One passed, but for a read-back that was timed into its power cut, and a planted stale read that the second checker missed |

The second bug was there in the round that passed, so one pass of this run proves little. Each repeat was rebuilt from logs, with the same times and seeds but some settings inferred.
Both bugs hid behind the word `trimmed`, which the record's checker and the simulator then accepted for any rollback. They now [verify each trim's cause](claims-on-history.md#checking-a-cause).

The pipeline's waits had added up because each request began its own. One deadline for every command in a backlog would have made a bulk load fail, since it waits often for the journal, so only stream requests share one.
In the simulator six of them took 6.3 s before, and under 5 s after.

**Not explained.** On saturated machines a restarting node's control loop can stand for 2 s, and the watchdog then calls it stuck until it moves again. In the stacks that we read, it was decoding what looked like the map.
After a power cut of all nodes it can take about a dozen terms before a controller lasts.

## Sixty machines, through gateways

[The figures](figures-of-earlier-fleets.md) are for the version with gateways, short leases and paced healing. At 679f921 one node's fault cost stock clients 0.4 to 0.85 s, a limp 5 to 10 s and healing 2 to 6 s, on two cores.
On four, all of those now lie within about 0.3 s of the calm tail. This is what we learned on the way, and what we left open.

### The load machine is part of the measurement

A lone read sent from a saturated load machine had a median of 16 ms, and we suspected leases that are renewed on demand. From a machine of its own it took 2.5 ms, against a bare round trip of 2.2. It was the load machine.
On sixty nodes it takes 11 against 4.9, and we did not find out how much of that is the lease.

A connection's batch waits for its slowest reply, so few connections with deep pipelines make reads as slow as writes. On nine nodes of two cores, 64 connections to a gateway could not hold 112,500 a second, and 512 could.
Each gateway worker has a link to every node, and these machines are short of packets, so **more workers were worse**. At 100,000 a second from each of 15 machines, in one run of 12 s:

| Connections | Write p50 with two workers, ms | With four |
|--:|--:|--:|
| 1,024 | 58 to 133 | 1,640, or did not keep up |
| 3,072 | 55 to 75 | 447, or did not keep up |
| 8,192 | 42 to 171 | 79 to 191 |

Thirty machines with one worker each gave 44. That is still 2.4 times the relay, where a lone write is 1.3, and the load's reads took 41: what remains is waiting for the rest of a batch. One request to a connection is the next thing to measure.

### Two cores

A node's threads ran for 0.5 s a second and waited 1.8 s for a core, as before. We guessed at too many threads, and then at the kernel's choice among them. Each row is about 20 s at 25,000 a second for each node.

| Tried | A lone write, p50 and p99 | The relay's |
|---|--:|--:|
| Defaults | 27, 87 | 10.3, 38 |
| Time slices of 0.1 ms for the node's threads | 25, 93 | 10.3, 38 |
| The node at nice -10, as the tunnels are | 24, 75 | 15.2, 52 |
| Defaults again | 26, 70 | 12.8, 43 |
| `--workers 1`, in another run | 25, 86 | 8.0, 31 |

None helped the write by more than the noise; priority only made the relay worse. The node takes a third of what its machine uses, and the tunnels probably most of the rest. So we changed no default, and the target is missed.
Sending fewer packets is what is left to try.

### Misses under faults

Each has one trial, and no second design was tried.

- **A silent controller costs two detections.** Frozen, it was replaced after 330 ms and declared down after 440. Timeouts had followed the round trips up to 130 to 150 ms. A killed one took 140 ms in all.
- **A limping controller** kept its post for 0.94 s.
- **A limping zone** was failed over again and again, and some of its nodes were called slow only after 6 s. Our guess is that a third of the fleet hardly stands out from its peers. It is the one fault that gave the heavy load errors.
- **Healing** missed most when twenty nodes came back at once. We did not trace those requests.
- **False alarms** came with a silence of about 150 ms, seen by four peers at once. They were cheap. Flat-out load makes them common on small machines: 64 nodes on eight machines of two cores, with 60 connections each, got errors in most seconds.
  679f921 had no failover there with 21 connections each, so this may be a step back.

### After a power cut of everything

The wait is the loading. On nine nodes with 0.6 GB each it took 2 to 3.8 s, one controller was elected, and the slowest request took 5.6 s. On sixty with 1.5 GiB the nodes were loaded after 2.8 to 9.8 s,
and the first controller came 8.8 s after the first node started, when most had loaded. It was replaced once, 0.2 s later. So there were two controllers, not a dozen.
A node loads about 250 MB a second, and answers no peer until it has finished. To halve the wait it must load faster, or serve each partition as that is ready.

### A thousand nodes again

- **Forming took 81 s, not 18.** For a minute, joiners timed out on the one seed and tried again, and the founders timed out on peers that had not yet heard that they had joined. We did not find what changed.
- **Cutting off 13 machines** again unseated a controller that had not been cut off. A third of their nodes were declared down in the first two seconds, and the rest after that.
- We stopped the 64-node cluster before its run had ended, so there is no figure to compare throughput with.

### The independent check did not fit beside a full load

`baton-faults record` kept every change that its streams delivered, the load's included, and reads histories again from their start. With four groups, 160 s made 8.6 GB, and `check` was killed at 32 GiB. So was one group's minute.
It now keeps only the sequences of other people's changes (`check/others.go`). Beside 100,000 operations a second on 64 partitions, a record of 20 s fell from 278 to 45 MB, which is what its own calls take.
Our first form reported 210 violations: a node expires many keys in one transaction, so one of ours may share it with keys whose `put` had been left out.

On nine nodes, through a power cut of all, one record passed. The other got no verdict: the search timed out on 14 groups. Its streams had two trimmed gaps, where nothing guides the search, and 534 calls were in doubt.
That is neither a pass nor a violation, and it is still open.

### One tag

The seat script under one hash tag, from one machine with 4,096 calls in flight, ran 11,800 times a second on the otherwise idle sixty, with the examples following. On one machine we had measured 49,000. We did not find out why.

## What those misses were

We went back to the misses above. Most of our guesses at their causes were wrong.

### Loading

A node's own work was the smaller part. With a cold cache, 1.5 GiB of keys took 2.4 s of user time and 9.6 s of the kernel's, nearly all of it clearing fresh pages, which a virtual machine must first get from its host.
Two thirds of those pages were for the page cache, and nothing ever read them again. Loading now reads past the cache (`host.Once`).

| Three machines of four cores, three loads each | Seconds: median and range | The kernel's time |
|---|--:|--:|
| Through the page cache | 3.4, from 2.8 to 4.0 | 9.6 |
| Past it | 1.3, from 0.9 to 1.8 | 1.4 |

The keys' own pages are what is left: one later load on each machine, under a profiler, took 1.8 to 3.4 s, half of it in clearing them. We have not tried a disk with a long round trip, where many small pieces of history may miss the kernel's reading ahead.

A snapshot gave each segment's keys in the order of their slots, so they all crowded one end of the segment that loaded them. Shuffling them took `find` from 4,700 samples to 2,500 in `BenchmarkLoad`, which is about an eighth of a load's user time. Both rows above have that.

The logs of the sixty also showed where the "dozen terms" came from. A majority was voting again 7 s after the start, and the first controller came at 9 s, in term 51. **Each voter that finished loading found no leader to vouch for it, and moved all the others to a new term,** which ended their election.
A voter now leaves a majority that is electing alone, for up to one candidacy. In the test with 31 voters that come back 40 ms apart, the leader comes 86 ms after the majority; before, there was none after 400. The wait that follows a restart also runs during loading now, and not after it.

On nine nodes of four cores with 1.5 GiB each, under the on-sale, a power cut of 6 s now had them loaded in 1.9 to 4.2 s, and one controller recovered every partition 3.3 s after they started. Stock clients were served again about 10 s after the cut.
The recorder's longest wait was 11.5 s, for a write to a database above 0, and we did not trace it. Its check passed.

We did not build serving each partition as it is loaded. It could now gain a second or so, and a node that reports before it has its copies would be a new state for every rule.

### Forming

We blamed the joiners' two handshakes and their retries. In the simulator, with a slow port on the seed, curing those alone changed nothing: 982 nodes got their ids in 2 s, and **not one control connection was made in 25 s.**
The flood came after the join. A node with no map yet was as impatient with its upstream as with any peer. Once it suspected the only voter, it chose that one again 27 times a second, each time with a heartbeat, and the handshakes that would have ended this waited in the same queue for longer than their timeout.

| A thousand simulated nodes; 130 µs a packet | Result |
|---|---|
| As it was | Laid out after 7 s, when under two hundred connections had been made |
| The controller admits 32 at a time, and the rest try again later | 25 nodes a second: a new node waited 1.25 s to hear who the controller was, and the queue ran dry |
| The rest wait on their connections, and a new node asks again soon | Laid out after 13 s, with none down |

On real machines it took 20 and 19 s, from 81. The last part, in which 100 voters are added one by one, takes 5. At 200 µs a packet all still join, in 17 s, but the seed is at its limit and they were not laid out after 25.

### One tag

The round trip had nothing to do with it. Over the same network, one or two connections with deep pipelines ran 48,000 to 51,000 calls a second, and 64 ran 22,000 to 25,000. Their node was sending 20,000 packets a second.
Once scripts have waited for a millisecond they form a line, and **each connection got one script for each turn**: a wake-up, a parse of 16 requests for prefetching, and a packet. That is slower than the load, so the line never cleared.
A connection now runs up to 16 in its turn. On one busy machine, 64 connections went from 12,500 to 57,700 in one pair of runs, though the old code did not always fall into the line. On the fleet they now run 30,000 to 36,000.
Connections on different workers still take the keys from each other, and each script's end wakes all who wait.

With four connections, over half of the runs had a wait of almost exactly 4 s. A frame that settled just after its worker had begun a round posted a task that was already in that round, and did nothing.
The replies then waited for the worker's next round, and **on a quiet worker that was their own deadline.** Any lone write could meet this. The task now sees to such frames itself.

### A thousand nodes: the controller

The controller was not lost in the cut, but when the cut healed. Its machine had 30 to 50 threads waiting for two cores, and its process got a seventh of one. It spent 140 ms of that on encoding and compressing one command for each of 100 voters, which made two seconds without a heartbeat.
Each successor then met a larger command: one started 3,746 fills. There were four new controllers in 11 s.

- An append, or an update for subscribers, is now encoded once for all who are owed it.
- A wave starts at most 512 fills.
- A node that has just come back gets 600 ms to answer its probe, until it is in a set again. In the simulator one was failed over twice more while it fetched the map, and so shunned for 30 s. Taking back a tenth of the machines fell from 8.7 s to 3.9.
  At first every returning node got that. A lone one that kept freezing for 600 ms was then not counted as failing, so its penalty ran out, and roles changed for 6.1 s where the drill allows 5. So it is now only for nodes that return together.

We measured these together, and cannot say what each gains. Times are the slowest request of the light on-sale, in seconds, from one run each.

| | Calm | 13 machines cut off | Their return | New controllers | One machine loses power |
|---|--:|--:|--:|--:|--:|
| Before (7147e2e) | 0.4 to 1.2 | 4.1 | 2.7; a probe waited 6.1 | 4 | 1.6 |
| After | 0.2 to 0.5 | 2.8 | 2.6; a probe waited 4.2 | 0 | 0.65 |
| After, without the probes | 0.1 to 0.3 | 1.5 | 1.7 | 0 | 3.6 |

**The light on-sale is not light.** While any probe is 25 ms late it probes all 16,384 partitions four times a second, which is 60,000 lone writes a second, and the machines were 98% busy. Timeouts then follow the delays up to 950 ms. The row without probes is a different test, and the manual's figures are the one with them.
In that last row the controller had stalled for 0.6 s just before the machine lost power. It was found slow and resigned in the middle of the failover.

Still open: on such machines the controller needs a core of its own, or to decide off its Raft loop. Sixty machines that preloaded flat out had 21 live nodes failed over and the controller replaced, and the closed loop after that one more.
A node served 4,000 operations a second there, and 5,090 in a cluster of 64 with as many connections to each node. We did not profile the difference.

## Nine machines at format level 4

### The questions

Since the last fleet, reads wait for a roll call, nodes encrypt what they say to each other, the timeout has a lower floor, and an archive's marks pause the actives.
All four were measured over loopback, where a round trip takes 50 µs and all nodes share a disk. Their cost is in round trips and in a real network's noise, which one machine cannot show. Nine is the fewest that give three zones and healing from several peers.

1. What do roll calls, encryption and marks add to a request, beside 1b2439f8?
2. How often is a live node failed over, when calm, in a surge and while preloading?
3. What is the slowest request at a kill and at a freeze?
4. How fast is healing with several GiB a node, beside what the network carries?

### The answers, at 60f148ad

Nine nodes of four cores served 225,000 operations a second of the `sections` mix, from three machines with a gateway each. A fourth ran `lone` and `shoppers`. Five set-ups took turns, three times each, for 20 s on a new cluster.
The machines' noise drifted by more than most of the differences. Figures are the p50 in ms of each run.

| Set-up | A lone read | A lone write | Live nodes failed over |
|---|---|---|--:|
| 1b2439f8, with leases and no encryption | 2.9, 4.0, 3.2 | 8.7, 13.5, 16.0 | 1 |
| Defaults: roll calls, and encryption between nodes | 10.5, 10.4, 12.0 | 13.9, 12.4, 15.8 | 1 |
| With `read-leases` | 3.9, 8.6, 3.9 | 10.3, 19.6, 10.9 | 3 |
| With TLS from the gateways | 9.6, 9.4, 11.8 | 11.5, 11.2, 14.8 | 2 |
| With an archive | 8.9, 11.8, 10.2 | 10.6, 15.6, 12.1 | 4 |

1. **A roll call triples a lone read here,** to nearly a write's time. The slower of two round trips between loaded nodes is most of both. We guessed that it waited behind a link's pacing, but with 2.5 ms added on one machine a read took 3.1 ms. Encryption and marks are lost in the noise, and so is any change to the pipelined load's latency.
2. **Live nodes were failed over far more often than before:** in 160 s, three against none; with 4 GiB a node, five while preloading, four in 150 s of load and two while reading back. Each machine stops for 50 to 100 ms once a minute, at its own second. The timeout wanted two hiccups of one peer within a minute, so it never learnt of them, and stayed at 50 ms.
   A fourfold surge of 30 s was served in full by both releases. This one refused 188 commands and failed no node over, and 1b2439f8 failed one over.
3. **A fault is hardly above the noise.** The shoppers' slowest request took 74, 122 and 75 ms at a kill, and 103, 98 and 109 at a freeze. With 1b2439f8 it was 85, 55 and 76, and 88, 109 and 124. A calm second's was about 50. They had no error.
4. **A dead node's 4 GiB were rebuilt in 22 s,** after the wait of 10. They go to the two nodes left in its zone. One idle connection carried 240 MB a second, so the limit is 9 s or less. The shoppers' slowest request meanwhile took 269 ms, against 109 just before.

**What went wrong with the method.** The consumers of `bench --own-keys` asked for only one of the 64 sections, so that machine reported the others' changes as never streamed, and waited a minute for them. By then the next cluster had replaced its own, and it read its keys back from that.
So its verdicts mean nothing, with either release, and no stream was checked. The other two loads reported no violation.

## Sixty and a thousand at format level 4

### The questions

Sixty nodes on one machine can be given a few thousand operations a second. These questions need 1.5M to 6M, and so about 500 cores.

1. Is a surge to 6M a second, with a fifth on one event, served through a node's failure with nothing in doubt?
2. Does a rolling upgrade at 1.5M, or a limping zone, give an error?
3. Is a failure's slowest request within 1.5 times the calm one?
4. Does flat-out load on a thousand nodes fail live ones over, and does each serve 0.9 of what it does among 64?
5. On nine machines that each stall now and then, does half an hour of surges and flat-out load still fail live nodes over?

[The figures](figures-of-fleets-at-level-4.md) have the answers. The hosts took far more of the machines' time than before, so we cannot say how much of each miss is new, except at a thousand nodes.

### Sixty nodes on one machine

They had four cores, folders in memory, and 1,000 operations a second with a surge to 4,000. An upgrade, five faults and the surge gave no error, three live nodes were failed over, and a record of 641,000 calls passed.

| `storms --nodes 60` | Result |
|---|---|
| `stampede` | Passed. 3,016 streams flowed again within 0.83 s. |
| `laggards` | **Failed** its limits of time on four cores: a stream request took 6.6 s, a write 6.1 s and a stream 28 s, and handovers ran at 67% of their speed. On eight cores they ran at 90%, but the drill had not ended after 25 minutes. Neither was traced. |
| `churn` | **Timed out** while it waited for a healthy cluster's status, on four cores and on eight. Our guess is that its 16 MiB give some of sixty nodes no history file, which it waits for. |

We ran both again on four cores that other work shared, and **both still fail.**

- `churn` starts, now that its history grows with the nodes. At 8ddf9c76 it made 12,301 handovers, and no epoch took over 0.8 s. But new consumers waited 3 s for a first change at the median, and one gave up after 20. Its sixty nodes have 1,920 workers. We did not trace that.
- In two runs of `laggards`, no epoch took over 0.5 s. A stream waited 42 and 17 s, two stream requests of the first run took 5.5 and 19, and handovers ran at 83% and 75% of their speed.
  Some of that is the drill itself, which keeps its record in memory. In the second run its heap reached 25 GB, and its threads waited twelve times as long as they ran. The slowest write began within 0.1 s of a collection that lasted 34 s.
  That does not clear the nodes. Telling needs a record on disk, and cores of its own for the drill.

### Sixty machines

- **Writes in doubt in a surge.** A link's least windows lapse only at 2,048 requests, so sixty gateway workers may have 123,000 at a slow node. We guessed that this was the cause, and tried 256 in alternate surges.
  That served 3.0M and 4.1M a second with 69,000 and 15,000 in doubt, against 4.3M and 4.1M with 8,000 and 119,000. A machine was lost in the first. We saw no gain, and left it.
- **A starved node keeps getting its roles back.** It looks well once it is idle, and its strikes are forgotten after 10 s. One was called slow eight times in four minutes. When a zone limped, some partitions fell to such a node, and waited 4 s.
- **The recorder** now writes as it goes, and has `--drain`. Its seven consumers still read every change of their partitions, which on 18 partitions filled four cores.

### A thousand nodes stop serving

About ten seconds into the load every permit ended, and eight minutes later they had not come back. Each row is one run on the same machines.

| Build | Result |
|---|---|
| b99857c4; 10074cfd | Stopped in the load; stopped while preloading |
| 1b2439f8, which has no permits or encryption | 6.3M a second |
| Handshakes get 8 s, and a node short of its permit asks each second, not ten times (ada02d5f) | Permits came and went, and it served about 0.13M |
| Forwarders dial on demand (4b0625c0), twice | 4M until the controller changed, and then stopped; 4.2M to the end, through two changes |
| Both | 3.7M and then less. All permits ended after a minute. |

We first blamed the permits' own traffic, and lost a quarter of an hour by trying that before we took a profile. In one, 41% of the nodes' time went to handshakes, and three fifths of the dialling was the forwarders'.
**A forwarder linked to every node as soon as it had one command,** so a wave of role changes asked for a million encrypted links. Above 16 nodes it now dials only those that it has requests for.

That is not the whole cause, and the later runs also had a better seed, so its gain is not certain. Each stop followed a change of controller. Our guess is that an election among 101 voters then needs more new connections than starved machines can make within their timeouts, and that each failure is dialled again at once.
[That was a part of it](large-cluster-outage.md).

## Small clusters and the sixty at format level 5

### The questions

Credit, the pulse, the short ways and beats had run only on one machine, where a packet never queues, all processes stall together, and 32 cores carry a tenth of the load that is aimed at.

| | Question | Why one machine cannot tell | Cluster |
|---|---|---|---|
| 1 | Does the pulse answer through real queues, and slow no failover, beside e4f9a9eb? | Loopback has no queue, and a cut there is a proxy's. | 4 nodes, a gateway and a load machine |
| 2 | Does a node serve 100,000 a second from sixty links, with nothing in doubt in a surge, also when one slows? Does an upgrade give errors? | Sixty workers, their loads and the nodes need about 100 cores. | 7 nodes, 6 gateway and 3 load machines |
| 3 | How long do a restart and a rebuild take with much data? | Nodes share one disk and page cache, and there is no network to fill. | 6 nodes, a gateway and 2 load machines |
| 4 | Do 101 loaded voters keep their controller? | Its 100 connections cost nothing on loopback, and every stall is shared. | 104 nodes on 13 machines, and 6 for load |
| 5 | If those pass: are 6M a second served through a kill, a hot event and a lost zone, and how far behind are two consumers? | It needs about 500 cores. | The sixty, once |

Two were asked again: 4 once the controller stayed among crowded peers, and 3 once fills took turns. [The figures](figures-of-small-clusters.md) are apart.

### 1. The pulse

Both releases ran side by side on the same four machines and met the same 21 faults, since the noise drifts by more than any difference. They took alike, fault by fault.

The test of queues could not tell them apart. We ran both flat out beside 40 busy loops a core, and then with each node held to 100 Mbit a second. Each machine got 58 to 215 datagrams in 45 s, but neither release failed a node over: constant starvation raises the timeouts in time.
The evidence for the pulse is from question 4, where each machine got 5,000 to 29,000 datagrams in 80 s.

Behind that narrow network, with 16,384 requests in flight through one gateway, credit did worse: 26,000 a second with a p99 of 2.4 s and 291,000 refusals, against 31,000, 0.84 s and 307. That was at 5d239568, and was not run again.

### 2. Sixty links

**The first shape measured the tunnels.** Each machine's packets pass through one thread, which carries about 85,000 a second. Six gateway machines of eight cores dropped packets with 4.7 cores idle. We went on with 15 and 10 machines of three cores.
The first shape had the quietest nodes, though, and served 995,000 a second flat out, or 142,000 a node.

| 700,000 a second offered | Served, thousands | Refusals, millions | `UNKNOWN` |
|---|--:|--:|--:|
| e4f9a9eb | 533 | 0.02 | 1,743 |
| 5d239568, no fault | 701, 660, 535 | 0.08, 22, 66 | 0, 0, 4 |
| A limp, a starved node, a kill | 666, 533, 636 | 20, 36, 18 | 0 |
| ff73360b, on other machines: no fault; with two consumers | 696; 701 | 0.5; 12 | 0 |
| A limp, a kill | 668, 704 | 11, 4 | 0 |

The load sends a refused command again at once, which is why refusals outnumber commands.

**A gateway that had begun to refuse was trapped.** It was served 9,000 a second while its twin on the same machine had all its 23,000. We guessed at the tighter target that it then keeps.
Our trial without that target, and one with a forced beat of 2 ms, showed nothing: their loads fell out of step with the gateways' restarts. They also had 20 writes in doubt in six runs, which were not traced.
[The simulator reproduced the trap](many-links.md), and with that fix the worst gateway got 20,000.

**Packets are the limit, and nothing paces them here.** A gateway under 0.6 of a core has no beat. At 25,000 a second a node sent a packet for each operation, and spent 36 µs on it; at 100,000 it spent 13.
There, reading links took 36% of its time, replicas' input 19%, and system calls 18%. A gateway spent half of its time in system calls.

One live node was failed over, when its machine stalled and it was silent for 63 ms, against a timeout of 57. It was back 50 ms later.

### 3. Much data

The disks read 4 GB a second or more, and a node's folder had 12 GB. One connection carried 160 MB a second and four 470; on the second set of machines, 280 and 670.
The limits count the keys alone on the quickest path, and on the slowest one also the 4 GB of history, for an empty node.

At 08f576eb a node that took copies in a rebuild received 55 to 165 MB a second, and an empty one from 45 to 560, in waves. Half of the cores were idle. **[Turns](fills-in-turn.md) shortened neither,** though the second network was quicker.
We did not time when half of the partitions were whole, which is what turns are for. After a kill of all five nodes, the cluster had settled 5 to 6 s after their start.

In the second run two live nodes were failed over, with no error for stock clients. One was silent for 36 ms against a timeout of 35, though its machine showed no stall, so we suspect its tunnel, which the pulse shares. The other was still loading. Neither was traced further.

### 4. The controller

Eight nodes shared each machine of two cores, flat out for 75 to 120 s. The controller was killed near the end, except where there is a dash.

| Build | Controllers that resigned or were lost | Live nodes failed over | From the kill to its failover, s |
|---|--:|--:|--:|
| e4f9a9eb | 0, 3 | 1, 2 | –, 3.0 |
| With the pulse | 1, 2, 1 | 0, 0, 0 | –, 6.4, 5.4 |
| And a controller that stays among crowded peers | 0, 0, 0 | 1, 1, 0 | 3.4, 2.2, 6.5 |

With the pulse, every change was a resignation. A controller was excused only if it became slow within 10 s of taking the post, so one that was elected at rest resigned when the load came.
Its successor was soon as slow. One resigned as it was elected, just before it would have failed its dead predecessor over, and was then elected again, which cost 3 s.

It now also stays while most of its peers admit to pauses of 25 ms. Among idle peers it still resigns, since another would do better. We first read the peers' last figure, and failed 3 of 24 simulated seeds: that figure halves every 3 s, until the next pause. An admission now counts for 3 s.
With pauses at that threshold and only 2.5 a second, one seed in 32 still resigns. To resign for slow commits, as we had planned, would not have helped, since commits took a second there.

**No gain in service is shown.** On the same machines it served 379,000 to 450,000 a second, against 382,000, and the slowest request took 19 to 30 s, against 24. The live node whose failover we read had been silent for 1.2 s, which is all that a pulse earns.

### 5. The sixty: the plan

These sizes followed from the runs above. [The run itself](where-the-time-goes.md#the-job) needed four times the connections. It takes about 470 cores for 15 minutes.

| Machines | Each runs |
|---|---|
| 60 of four cores, in three zones | `scripts/fleet start DIR HOST ZONE SEED 1 --history-budget 2GB --allow-plaintext` |
| 30 of four cores | `baton gateway --addr SEEDS --listen 0.0.0.0:6379 --workers 2 --allow-plaintext` |
| 30 of three cores, one for each gateway | The load below |
| 2 of eight cores | `baton bench onsale --addr SEEDS --keys 10000 --rate 1000 --consumers 1 --probe=false --json`, for the lag of a consumer of everything |
| 1 of four cores | A gateway, and `go run ./benchmarks shoppers` |

```sh
baton bench onsale --addr SEEDS --gateway GATEWAY:6379 --mix sections --keys 300000 --rate 50000,200000 --duration 30s \
    --connections 256 --pipeline 64 --threads 2 --consumers 0 --probe=false --resend --timeout 30s --json --by-second --start-at TIME
```

Start with e4f9a9eb, and upgrade under the first rate alone. Then run both rates three times: with no fault, with a kill 10 s into the surge, and with a zone lost for 10 s. `sections` is the hot event.

- **Start each run anew, with `--start-at`.** Loads drain at different times, so those after an overload began up to 50 s apart, and their sum means nothing.
- **Sample each machine's stolen time and dropped packets every second.** The worst host changed within minutes, so replacing machines helped little. One slow node sets the pace of all.
- **A gateway's machine may be the limit.** At 200,000 a second it needs about 200 MB a second, and one connection carried 160. If it drops packets, use 60 gateways of one worker.
- Wait for a killed process's ports to close before starting the next, and stop all of an old cluster before reading logs for false failovers.

## The sixty and the thousand at format level 5

### The questions

The small clusters passed, and one machine carries a tenth of the load that is aimed at. These need the full size.

1. Are 6M a second served, with nothing in doubt, through a kill, a hot event and a lost zone? How far behind are two consumers of everything, and how old is an archive's newest mark?
2. Where does the time go at that size, and what sets the ceiling: the nodes' cores, the gateways', the disks, the network, or one slow machine?
3. Does a rolling upgrade from e4f9a9eb at 1.5M a second give an error?
4. Among a thousand loaded nodes, are live ones failed over, and do the 900 that do not vote unseat the controller? The 104 had only three of those.
5. A gateway that takes no batch for a flood served less on the sixty, in one run during which three hosts began to steal cores. Is it worse when the two builds take turns? One machine showed a gain.
6. With the speed work that followed the first table, where does the time go?
7. The last code served less than the first, on machines whose hosts stole twice as much. Is that the hosts or the code? Both builds take turns on the same machines.

[Where the time goes](where-the-time-goes.md) answers 2, 6 and 7, and [the manual](../docs/fleet.md) has the figures for 1, 3 and 4. No check of any load failed.
All of run A's 120M keys were read back after its faults, and 118M of run B's. The last loader was stopped before it had finished.

### Writes in doubt

| Run | `UNKNOWN` | What the logs and samples show |
|---|--:|---|
| A, with 4,096 connections to each gateway | 26 | All at one gateway, which was resending 300 packets a second. No node failed. We suspect one link's retransmissions. |
| The flood rule, flat out | 64 | Two seconds after the load began, and after a live node was failed over and handed its roles back |
| The trial of rules | 109 | A node lost 2.8 of four cores as the surge began, and answered in 400 ms. It lost its roles after 2.4 s, which is past the gateways' timeout. |
| Likewise | 21, 7 | As the loads ended. Most came while the gateways were being replaced. Not traced. |
| B, loading | 3 | Not traced |
| B, at 1.5M | 462 | Two nodes that shared partitions were found slow 0.3 s apart, and the doubts came within 2 s. |
| B, with a zone cut off | 4,609 | A starved node of a second zone was failed over, and the doubts came 2 s later. |

In the last two, some partitions were left with one copy, and so presumably waited for a fill. A rule that keeps a slow node while it holds a partition's second copy might spare the first.
The loads also gave up requests by their own limit of 30 s, which a surge's backlog and resends can use up: 1,656 attempts were cut off so in A's surge with a kill, and 6,497 in B's.

**Live nodes were failed over** 12 times in A's 16 minutes. Of the nine that we read, eight had lost over a core to their host, and most were silent for only 50 to 100 ms, in a lull or as load began.
Every node now learns from any two such failovers. B still had 23 in 15 minutes, 17 of them of one node that lost 1.7 cores throughout.

### The rule on floods

A connection that awaited a batch of over 8 KiB was judged a flood, and refused early. Excusing it ended the refusals behind one machine's narrow network. On the sixty it served 3.9M against 5.7M, but three hosts began to steal cores in that very run. So gateways took turns, on the same nodes and for 18 s each.

| Gateways | Served of 6M a second, millions | Refusals, millions |
|---|--:|--:|
| a20a9edfd | 4.4, 4.0, 4.4 | 145 to 188 |
| 6ba20dc51, where no batch is a flood | 2.7, 2.1, 2.7 | 4 to 6 |
| The same, but a batch that has waited 600 ms is | 3.1, 3.0, 3.0 | 39 to 50 |
| 6ba20dc51 without that change | 4.5, 4.2 | 118, 190 |
| The old rule above eight nodes, which we kept | 3.6, 4.3 | 167, 180 |

[The likely reason](bugs/a-batch-was-taken-for-a-flood.md) is that refusing is what lets a batch get past a slow node. **No test on one machine had shown this loss of 40%.**

### The hot event in one partition

`--mix hot` at 1.5M a second, which aims 300,000 at one partition, was served in full at a20a9edfd, with a write p50 of 51 ms and a p99 of 208.

### Marks

An archive that was started under 1.5M a second, with 3 GB of keys, had no mark after 55 s. One that was started at rest had marks a second old, and fell behind as soon as keys were loaded. It began new snapshots 16 s after its first mark.
It took in about 100 MB a second where a consumer took 195, and used under one core. We took no profile of it, and did not run a standby.

### The thousand

It ran at 229df7d7b, with eight nodes on each of 125 machines of two cores, and 16,384 partitions. Forty-five machines ran `baton bench kv --zipf 0` flat out, with 180 connections to each node in all, and 32 requests in flight on each.
The nodes' machines were 2% idle and lost 22% to their hosts, and each had about 30 threads waiting for a core.

| | Forming and preloading | 120 s of load, and reading back | Another 60 s, with the controller killed |
|---|--:|--:|--:|
| Served a second | | 4.2M | 3.9M |
| Live nodes failed over | 151 | 10 | 7 |
| Changes of controller with no fault | 1 | 11 | 2 |
| `UNKNOWN` | | 10,014 | 24,880 |

- **Both answers are bad.** The 104 kept their controller, and the thousand do not. We cannot say whether that is the 900 or the hosts, which took more than before. New controllers often called their predecessors slow.
- **The killed controller's partitions waited 29 s.** Its successor came after 4.7 s and declared it down at once, but logged no change of roles before it was replaced, 25 s later. The next one did at once. That is not traced.
- **Forming was not quiet.** `init` took 70 s, against 25 for v0.4.0, and nodes were called slow 339 times before the load. One machine, whose host took over half, had 102 of all 168 false failovers.

Voters with cores of their own are what is left to try.
