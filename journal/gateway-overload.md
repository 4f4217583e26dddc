# A gateway under overload

[Credit](credit.md) has since replaced the sizes of the light windows.

## The problem

With 1,000 pipelines at four times its capacity, a gateway served 9% of that capacity, left 77,000 writes in doubt, and served next to nothing 4 s after the surge. A round started up to 512 commands for every client, but read each link once. So commands timed out, and their queues took that for an outage.

Nothing bounded replies either. With 100 readers of 4 MiB on a port of 1 Gbit/s, 54 reads were served in 20 s, of about 640 that fit. The link carried replies to reads that had been given up.

## The design

There is one way to wait. A command that finds no room stays in its client's input, and the client stands in a line that is served by fair queueing on bytes. There is a line for the worker's round, for each queue's window, and for each link's window of large requests (`turns.go`, `line.go` and `window.go` in `front/gateway`).
That case now serves 629 reads, and another client's writes all succeed.

It replaced a limit on each client by the pace of its answers, which did not add up over clients. Two things could not be folded into it:

- **Handing back** (`recall.go`). Nothing shows that a script is slow before it has been sent. It now also does the passing for a full disk.
- **Deadlines** (`deadline.go`). A first version gave each command a whole timeout from its predecessor's answer. `TestAWriteThatWaitsForAReadIsStillAnsweredInTime` showed that a client would then give up first.

| Choice | Instead of | Why |
|---|---|---|
| A window is twice what was answered in the last sixteenth of the timeout. | A target for delay, or the gaps between answers | Those take a slow disk for a queue, and would shrink a hot key to a few writes for each sync. This was reasoned, not tried. |
| Small windows lapse on a busy link. | 64 KiB for every queue | With 1,024 partitions that is seconds of work. Reasoned. |
| A reply's size is expected from its slot. | Its client's or partition's | A pool's connections are all alike, and a whole database is one partition. |
| A read that is given up keeps its room until it is answered. | Freeing it | Its reply still takes the link. |

## When to refuse

A bulk load and a connection that is shared among callers both have input waiting for ever, and a gateway cannot tell them apart. It must not refuse the first. So it refuses only when 32 connections are behind, and only those with 300 ms of work waiting, which it reads ahead to measure.

| Tried | Result |
|---|---|
| Refusing whenever input has waited 50 ms | It went on after the surge in 6 trials of 12. At 10 ms it refused a bulk load. |
| Counting only connections with 300 ms of work as the crowd | Refusing shrank the crowd, which ended the refusals. A simulated surge took 2.1 s to clear, and now takes under 1 s. |
| Excusing a backlog after any silence of a node of 112 ms | Overloaded nodes stall that long. With four on one core, recovery took 2.0 and 2.3 s. With 300 ms it took 0.9 and 1.2 s. |

## Slow scripts

A window counts bytes, so its least size let about 200 scripts of 20 ms begin. The node handed them back every 200 ms, and the gateway sent them all again until they timed out on their way. With 800 connections for 8 s, 1,091 ended in `UNKNOWN`.

A write that has been handed back is known not to have run, so it is now refused then, if it has under a third of its timeout left. The queue's least window is then 2 KiB for a timeout. A node also hands back a script that has waited 400 ms for a thread with nothing behind it, which covers a surge over many partitions. Neither case has left one in doubt since.

| Rejected, by reasoning | Why |
|---|---|
| A weight from each script's last time | The first wave comes before any time is known. |
| A slow script shares the link's window of heavy requests | A script that is slow on one event would queue its calls on all others. |

## The neighbours of a hot event

These are other connections' p99 beside overloaded holds, over their p99 alone of about 3 ms: `benchmarks surge`, on 32 quiet cores, with the ranges of three runs.

| Build | Same gateway | Another gateway | Holds served, over a closed loop's |
|---|--:|--:|--:|
| Lines and windows | 24–28 | 5.7–7.1 | 0.96–1.22 |
| And a node ends a turn after 250 µs, and runs a track's scripts in turns of their own | 5.3–6.8 | 1.6–1.9 | 0.84–0.88 |
| And a gateway's rounds are 96 KiB, not 256, with fewer refusals in each | 4.5–9.8 | 1.4–1.8 | 0.80–0.91 |
| The same with windows of at most 192 KiB, in place of the tracks' turns | 3.6–4.2 | 1.4–1.8 | 0.79–0.96 |

With lone commands passing the worker's line, and the nodes' new path for links, the same gateway gave 2.9 to 4.4 and another 1.7 to 2.2, and 0.79 to 0.91 of the holds were served. The two changes were not measured apart.

So the node's short turns cost the hot event about a fifth of its rate in an overload. The last row was not kept, since it allows a hot key only about 500 writes for each sync, which a slower disk would make the limit. Rounds are 128 KiB.

## What it costs

[The page of figures](figures-before-fe426946.md#overload) has the results. A closed loop of 1,000 pipelines is served 18% less than at 1b2439f8. How much of that the lines and the shorter rounds cost was not measured: confirmed reads and encrypted peers came at the same time.

That benchmark sends 16 commands at a time, and 1b2439f8 does not collapse under it. 1,000 connections that send single commands keep a core busy with system calls even at a third of that capacity.

## A surge of single commands

At four times the capacity, three commands are refused for each that is served, and each arrives by itself. The gateway read every one as it came, and routed it before refusing it. These are single runs of 1,000 such connections, on four shared cores, with no consumers.

| Build | Served, over the capacity for batches |
|---|---|
| Before | 0.64 |
| A client in the worker's line is read only at its turn, and the rest of a spent turn is refused without being routed | 0.84, 0.72, 0.84 |
| And its answers do not wake it, and a filter spares a write the search for its client's reads | 0.86, 0.90 |

Refusing then takes 10% of the profile, and reading 13%. Leaving the backlog in the sockets until the surge ends would serve more, but seconds late.

**That did not carry over to the quiet machine,** where `benchmarks surge --cases singles` served 0.42, 0.60 and 0.48. The earlier build was not run there. Its load has four threads where the table's has one, so commands probably arrive in smaller pieces, and a single command costs its gateway 13 to 20 µs where the other machine takes 8.

There, even 30% of the capacity for batches is more than a gateway serves one command at a time. So the load before and after that surge is an overload too, and in one run of three p99 never came back.

### Where that time goes

A profile with the kernel's symbols, on that machine, of a run that served 0.37 while its host was busy:

| Work | Share of the gateway's core |
|---|--:|
| Reading sockets | 40%, of which 26 is the kernel's copying, one piece for each command |
| Writing them | 13% |
| Polling, mostly of sockets whose clients were waiting in line | 11% |
| Parsing and answering the refused | 10% |
| All else | 26% |

These were then tried on four shared cores of a Xeon, with one node in memory. Capacity varied from 346,000 to 561,000 between runs, and the surge with it, so the table has thousands served a second.

| Build | Served | By the profile |
|---|---|---|
| Before | 252, 277, 286, 302 | |
| A socket leaves the poller after three events that nobody wanted | | Polling falls from 8.3% to 4.2%. |
| And waiting refusals are counted instead of copied, and a timer does not make a waiting client read | 298, 326 | Refusing falls from 16% to 7%. Reading does not fall. |
| And a client pays in its next place for what its last turn took beyond its claim (not kept) | 313, 317, 320, 331 | |
| That with turns twice as long (not kept) | 281, 334 | p99 doubles, to 1.3 s. |

So about a tenth more is served. **A wrong guess** was that clients which had just been drained passed for light, and took many tiny turns. Charging them, which is the fourth row, served no more by itself either. Another was that lone commands starve the line after a surge. Giving the line three times their weight made the backlog last longer, in two runs on crowded cores.

**The limit.** A refused command must still be read. Copying and parsing all four capacities take a third of the EPYC's core, and the calls that carry them a fifth. That leaves under half for serving, which would have to cost half of what it does at capacity to reach 0.85. Only leaving input unread avoids that, and then the same work falls into the second that recovery is allowed. A gateway that must meet both targets for single commands needs a second core.

## Holds on one tag

A partition runs one script at a time. In a profile of its active's worker, with folders in memory, 59% was the script and its record and 7% the expiry of holds, all under the partition's lock. So any number of workers could gain 1.5 times at most, where the target needs 2.2. Running brief scripts under the lock lets workers take turns, but with four gateways they spend 13% of the node's time waiting for it, and gain nothing on a quiet machine.

| Design | Result |
|---|---|
| Keep the tables of `KEYS` and `ARGV` between runs | `BenchmarkSeatHold` allocates 18 times instead of 22, and takes about 5% less, which is near its noise. |
| A cheaper interpreter | Its own time is 3% of the worker's. No function has over 4%. Not built. |
| Scripts of one tag side by side | Each hold raises the event's one token, so all of them conflict. Not built. |

## All the targets at 3c4874f0

These are three runs of `go run ./benchmarks surge --rounds 1 --server-cpus 0-11 --load-cpus 12-19`, on 32 cores of a virtual AMD EPYC. The host was busy: the cores together waited 64 to 109 s in a run of 110 s. Valkey 9.1 has no durability, and ran right after Baton each time.

| | The runs | Target |
|---|--:|--:|
| Capacity with 1,000 pipelines, thousands a second | 165, 179, 180 | |
| Served at four times that, over it | 1.68, 1.29, 1.37 | 0.85 |
| Recovery, s | 0.2, 0.4, 0.3 | 1 |
| Served in a surge of single commands | **0.68, 0.50, 0.47** | 0.85 |
| Recovery from that, s | **3.2, 1.8, over 9** | 1 |
| Left in doubt by either | 0 | 0 |
| Served by 15,000 connections, over 512 | 0.90, 0.96, 1.13 | 0.8 |
| Others' p99 beside an overloaded event, over calm | 2.6, 3.3, **5.9** | 5 |
| The same through another gateway | 1.2, 2.3, 2.1 | 5 |
| Reads of one 16 KB key, over Valkey's | **0.89, 0.87, 0.97** | 1 |
| With two gateways | **1.15, 1.26, 1.72** | 1.8 |
| Holds on one tag, over Valkey's | **0.81, 0.73, 1.01** | 1.2 |
| With four gateways | **0.78, 0.89, 1.13** | 2 |

The capacity is a closed loop's, and a surge is served more than that. So the fourfold surge was only 2.4 to 3.1 times what the gateway then served.
Two gateways served 1.5 to 1.8 times the pages of one, while the same Valkey served 131,000 to 218,000. They can at most double [one gateway's rate](shared-reads.md#what-each-step-gained), so that target needs 0.9 from each with nothing lost.

## Checking it

The simulator's few clients seldom fill a window. So a trial build had windows of one or two requests, and handed a sixth of all writes back. It showed that a command which waited in line could be failed before its timeout, or after it, and both were fixed.
Then 299 of 300 seeds passed. In the other, a transaction waited a timeout for the first map, was split over two tiny rounds, and was answered 0.6 s late.
