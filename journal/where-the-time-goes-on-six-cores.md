# Where the time goes on six cores

This is `go run ./benchmarks onsale` at a20a9edf, on a quiet virtual EPYC with a real disk. Three nodes of two workers have cores 0 to 5, and a gateway of three workers has 0 to 2. Two consumers follow everything.

## Beside the limit

| | Thousands a second | µs an operation | Write p50, p99 in ms | The limit | How that was counted |
|---|--:|--:|--:|--:|---|
| 256 pipelines of 16 | 438 (437–449) | 10.6 | 8.8, 18 | 2,500 | Six cores over 2.4 µs: [1.4 on nodes](short-way.md#the-roofline), 0.2 for the gateway's [least instructions](gateway-short-way.md#what-remains), and a sixteenth of the next row's 12.7 |
| 1,000 single commands, one run | 169 | 27.4 | 6.0, 13 | 233 | The gateway's three cores over 12.9 µs, of which 12.7 are the kernel's measured time for a read and a write |

So single commands are within 1.4 times their limit, and **twice Valkey's rate, 272,000, is beyond it** on those three cores. Pipelines are at 5.7 times theirs, which is an estimate.

## The cores

These are cores' worth over 2 s, from each thread's `schedstat` and `stat`.

| | Computing | In the kernel | Ready, but waiting for a core | Switches a second |
|---|--:|--:|--:|--:|
| Pipelines: the gateway | 0.85 | 0.63 | 1.38 | 3,500 |
| Each node | 0.68–0.84 | 0.32 | 1.01 | 8,000 |
| Idle, of the six | 1.17 | | | |
| Single commands: the gateway | 0.51 | 2.15 | 1.03 | 2,400 |
| Each node | 0.34–0.39 | 0.31 | 0.49 | 7,800 |
| Idle, mostly on cores 3 to 5 | 1.17 | | | |

**With pipelines no thread is the limit, and threads wait for a core as long as they run.** A gateway's worker was in a round for 56% of its time, and a node's for 45%. A journal's thread waited for its disk for 44%. A nap ended 0.22 to 0.34 ms late, against 0.10 on free cores.

By a profile on a crowded host, the gateway spent 33% on sending, 26 on starting commands, 17 on answers and 6 on reading. Nodes spent 28% on the gateway's requests, 13 on receiving as replicas, 11 on the journal, 10 on sending, 8 on switches, 5 on ticks and 4 on streams.

## A pipeline's round trip

With 4,096 requests under way, 459,000 a second is a round trip of 8.9 ms. The gateway timed each pipeline ([the patch](patches/trials-of-threads-and-waits.patch)). A wait for a look at the sockets is what an event at a random moment would see, from the measured times between looks.

| Stage | ms | |
|---|--:|---|
| Read, until its last command has started | 0.76 | 48% wait for a turn, and 10% for a read ahead of a write |
| Until its last answer is read | 6.45 | Its last read is answered at 6.03, since busy keys have unsaved writes |
| – four looks by nodes | 1.6 | For the request, the record, the sync's end and the acknowledgement |
| – two posts between a node's workers | up to 0.8 | To the link's worker, and back |
| – the wait for the next sync, and that sync | 0.83, 0.93 | A sync takes 0.57 on average, but writes meet more of the long ones |
| – the gateway's look | 0.58 | |
| – the rest, by subtraction | 1.7 | The rounds themselves, and being the slowest of 16 |
| Until its replies are written | 0.73 | The rest of that round |
| Until the next pipeline is read | 0.91 | The client, and the gateway's look |

**The tail:** every write needs all three nodes, and nearly every pipeline has a write. So any thread that waits for a core soon holds up all pipelines, and the other cores run dry.

## Two designs that were built, and not kept

- **[A thread takes any loop that has work](patches/threads-take-any-loop.patch)** before it naps. So a post to another worker waits for no nap, and a thread that waits for a core holds up nobody. It passed 700 seeds and the gateway's tests.
- **[A yield keeps its thread](patches/yield-keeps-its-thread.patch).** `runtime.Gosched` wakes another thread, which often takes the goroutine over and then queues for a core. `goyield` wakes none.

Variants took turns of 0.35 s on one cluster, in random order. These are the means of 10 or 11 turns in thousands a second, with standard errors of 4 to 15.

| | Pipelines, on two clusters | Single commands | Pipelines, with 15 cores for nodes and 5 for the gateway; µs |
|---|--:|--:|--:|
| Before | 457, 506 | 166 | 706; 13.1 |
| The yield | 459, 484 | 179 | 725; 12.5 |
| That, and taking any loop | 492, 517 | 175 | 747; 13.9 |

With the yield, the gateway's wait for cores with single commands fell from 1.0 to 0.1. At a fixed 20,000 a second the two together took 2.45 cores for 2.56, in six turns.

**Fresh clusters confirmed neither.** Each was timed against its parent, in three runs in turn. The parents ran first, in a sitting for each, and already had the yield in the second.

| Without; with | The yield | Taking any loop |
|---|--:|--:|
| Pipelines | 450 (440–570); 486 (483–499) | 544 (435–559); 493 (441–503) |
| Single commands | 166 (164–191); 172 (171–172) | 168 (154–188); 153 (137–178) |
| Pipelines on a lone node of 16 cores, and µs | | 752, 7.8; 733, 8.9 |
| Write p99 at a calm 150,000 a second, in ms | 8.1 (7.7–8.1); 9.2 (9.1–10.0) | |
| The slowest request at a kill | 23 (20–28); 29 (24–35) | |
| At a freeze | 65 (62–68); 60 (58–65) | |

The yield probably gains a few percent, but p99 must be no worse. Taking any loop costs about a tenth more processor time on spare cores, probably since rounds come sooner and are smaller. We did not find why its turns on one cluster had gained. One build's runs differ by a quarter, so a gain of 5% needs many more than three.

## What did not help

These are pipelines. Unless two figures are given, each is the median of four turns of 0.5 s, which can be off by 8%.

| Design | Result, against about 470 |
|---|---|
| [Fewer threads while naps end late](patches/thrift-on-scarce-cores.patch) | With the yield, 461 and 483, for 459 and 484. With taking any loop, 481 and 521 for 492 and 517. It saves 0.2 to 0.3 of a core. |
| One thread for each node, by force | 474 and 524, for 459 and 484. With cores to spare, 532 for 747. |
| `--workers 1` on nodes | About 535, at 8.7 µs. It is right for this load on these cores, and no default. |
| Kernel slices of 0.1, 0.4 and 10 ms; `SCHED_BATCH` | 448, 464, 486; 482 |
| A slice of 0.1 ms for the journal's thread alone | 473, though syncs took 0.44 ms for 0.57 |
| A core for each node; three for all nodes; all six for the gateway too | 431; 400; 508 |
| The journal's thread runs the round that follows its sync | 475 for 471, with both designs above. Nodes also died in those runs, probably since an ended shift counts on one loop for each thread. |
| No gap between syncs; a gap of 2 ms | 463; 437 |
| Beats of 0.05 ms; of 0.8; of 0.2 on nodes alone | 409; 449; 442 |
| Rounds that start eight times as much; half as much | 479; 445 |
| Writing to links after every 32 clients | 466 |
| Nodes' turns of 0.8 ms | 462 and 487, for 461 and 483 |

**Wrong guesses:** that BBR was pacing the links, where `ss` showed rates of over 100 Gbit/s and nothing unsent; and that one thread would give two workers all the gain of one.

## What stands in the way

- **Processor time.** 2.9 times e4f9a9eb is about 720,000 a second, which needs 8.3 µs on six cores that are never idle, or 6.7 on the 4.8 that this kernel gives. With four times the connections, which hides most waits, an operation still took 8.3 µs, and the rate was 613,000. So no change to waits alone is likely to get there.
- **Nodes are two thirds of that time,** and apart from switches no function of theirs has over 4%.
- **With single commands** the kernel has 81% of a gateway that fills its cores. Sending is 55%, and includes the client's side of TCP.
- **At 20,000 a second** only longer beats save much, and [they raise p99](waking-clients.md#time-at-20000-a-second).
