# The idle core, and replies that wake their readers

## The problem

Instructions had fallen to about 0.6, but time much less, and only 4.8 of six cores were busy flat out.

The figures are from the on-sale on a quiet virtual EPYC, with three nodes and a gateway of three workers on six cores. Variants took turns of 1 s on one cluster, in random order, with switches that could change while it ran ([the patch](patches/trials-of-waking-and-seats.patch)). Each is the median and range of three to five turns. One build served 99,000 to 170,000 single commands a second in different sittings, so compare only within a table.

## Why a core idles

**With single commands the gateway's three threads are the limit.** They ran for 2.7 cores, and stood in the kernel's queues for 0.3 to 1.0 more. Nodes only fill what is left. So the rate is three cores over the gateway's time for an operation.

**With pipelines there is work enough, but the kernel does not spread it.** On average 5.0 threads ran, and 4.6 more were ready to. A trace showed 0.9 cores idle while a thread waited at another. So it is not the beats, syncs or polls. This kernel boots with `sched_vcpu_pack`, which we take to be the cause. No other kernel was tried.

| Thousands a second; cores busy, in a slow sitting | 1,000 × 1 | 256 × 16 |
|---|--:|--:|
| As it was | 99 (98–100); 4.8 | 310 (309–341); 5.0 |
| Each of the gateway's workers pinned to one of cores 0 to 2 | 89 (80–90); 4.8 | 317 (300–322); 5.0 |
| Those, and each node's workers on one pinned thread | 91 (77–96); 4.7 | 239 (224–242); 4.0 |
| Three cores for the gateway, and three for the nodes | 92 (88–109); 5.0 | 290 (206–299); 4.2 |
| A napping thread is held to its core | 89 (78–103); 4.8 | 275 (266–296); 4.8 |
| Yielding in place of naps | 82 (78–91); 5.6 | 253 (218–272); 5.5 |

The idle time is spread over all six cores. Pinning the gateway to cores 3 to 5 left pipelines level, and gave single commands 166 (150–181) for 150 (142–164), perhaps since those cores are nearer the load's. Nothing else helped. The prototype's gain of 1.27 from pinning did not come back.

## Replies in runs

The largest item of the gateway's profile, at 22% with single commands, was the end of the wake-up that a reply gives its reader. Over loopback the sender pays for that, and on a virtual machine it is dear. The load's nine threads got their replies in turn, so each had gone back to sleep before its next.

So during a beat a worker asks which core sent each request (`SO_INCOMING_CPU`), and writes a round's replies in the order of those cores. Only the first of a run then wakes anybody. A thread may move meanwhile, which only costs a wake-up. **It helps only clients on the gateway's machine,** as beside an application, and others are not asked about.

| 1,000 × 1: thousands a second; the gateway's µs | In the order of their answers | In runs |
|---|--:|--:|
| Nine threads of load, in a quick sitting | 170 (133–194); 15.9 | 204 (174–215); 13.8 |
| The same in a slower one | 131 (124–136); 20.8 | 151 (147–156); 18.1 |
| Three threads, which seldom sleep | 163 (150–171); 14.9 | 175 (152–176); 14.9 |
| Fourteen, which crowd their cores | 131 (127–134); 20.0 | 135 (133–139); 19.1 |

So it gains 1.15 to 1.2 at best, and may gain nothing. Pipelines gained 1.06 in one sitting and nothing in the next. Asking at every second request gave 145 for 151, and at every eighth 176 for 204, since threads move that often.

## Time at 20,000 a second

Syncs made 48% of the context switches there, with their thread's naps, and the workers' naps 25%. So syncs now start once in 2.5 beats, not 1.5.

| Beats of 0.4 ms, unless stated | µs an operation | Write p50, p99 in ms |
|---|--:|--:|
| e4f9a9eb | 208 | 1.9, 4.4 |
| A sync in 1.5 beats | 137 | 3.0, 4.9 |
| In 2 | 133 | 3.2, 4.8 |
| **In 2.5** | 126 | 3.3, 4.9 |
| In 3 | 124 | 3.4, 4.9 |
| In 2.5, and 0.6 ms in the gateway | 115 | 3.5, 5.2 |
| In 1.5, and 0.6 ms everywhere | 113 | 3.8, 5.7 |

Flat out, 2.5 beats served 150 for 151, and 501 for 482. In another sitting, beats of 0.8 ms with a sync in each took 0.42 of e4f9a9eb's time, but raised p99 from 4.6 to 6.4 ms. **So the aim of 0.45 can be had only for a worse p99,** and was left.

## Many nodes, with few requests on each link

With twelve nodes on the six cores the nodes are the limit, and a beat of 0.4 ms gained nothing: 47,000 a second, against 44,000 with none. It gathered under two requests on a node, which therefore kept none.

So **a beat may grow to 0.8 ms, while that is under a sixteenth of the requests' mean wait.** And a node keeps a beat that gathers one request, not two, since each brings its replicas' packets too.

| Thousands a second; write p99 | 1,000 × 1 | 256 × 16 |
|---|--:|--:|
| Twelve nodes: e4f9a9eb | 41 (37–42); 35 | 95 (90–100); 87 |
| At most 0.4 ms | 57 (50–66); 39 | 170 (160–178); 59 |
| Up to 0.8 ms, within a twelfth of the wait | 75 (72–77); 27 | 226 (186–230); 39 |
| Up to 1.5 ms, likewise | 72 (71–77); 27 | |
| Six nodes: 0.4 ms; a twelfth; a sixteenth | 118; 121; 121 | 407; 394 |
| Three nodes, likewise | 150; 159; 158 | 431; 440; 433 |

A twelfth gave three nodes at 80,000 a second a p99 of 9.6 ms for 7.0, so it became a sixteenth. Gathering one request, by itself, took six nodes at 20,000 a second from 217 to 188 µs and from a p99 of 6.5 to 5.6 ms, and twelve from 29 to 21 ms.

**As built, it gains less than that twelfth did.** In three runs of `benchmarks onsale --nodes 12 --duration 2s` on fresh clusters, single commands went from 54 (53–63) to 63 (60–65), with p99 from 40 to 34 ms, and pipelines from 194 (193–198) to 208 (200–216). Three nodes were level: 166 to 167, 463 to 461 with a worst run of 423, and at 80,000 a second a p99 of 8.0 (7.7–9.5) to 8.5 (8.1–9.6).

**The cost:** a wait that comes of distance or a slow disk lengthens the beat too, and then grows by up to 1.5 ms more. That was not measured. A gateway with under 0.6 of a core at work still has no beat, which is the case in a large fleet. One link for a whole gateway was not built.

## What else did not help

| Design | Result |
|---|---|
| Beats of up to 1 ms, flat out | 172 for 204, and 493 for 518, with more cores idle. It gained only on a slow host. |
| Beats of 0.25 ms, flat out | 155 for 151, and 486 for 482 |
| Four workers in the gateway | 171, where three had served 204 on the cluster before |
| Sharing threads up to 95% busy, or 45% | Level |
| Yielding to Go's scheduler every 8 ms, not 4 | 127 µs for 129 |
| Asking ahead for a spare request's memory | 570 for 518 once, and then 464 for 466 |
| io_uring | Not built. Container runtimes often forbid it, so it needs a second way. There is one read and one write for a command, and entering the kernel is under 2% of the profile. |
| Writing zeros ahead of the journal's end | Not kept. A sync of newly allocated blocks also writes their extents, so on its first lap a ring costs about 7% more of the nodes' time. But that lap is over in half a minute, so only a benchmark would gain. |

**Wrong guess:** that a saturated cluster would gain by longer beats. A closed loop loses by any wait as soon as cores are free.

## What remains

With the runs, the spaced syncs and [numbered reads](early-reads.md#numbering-the-reads-ahead), the two builds took three turns of 2 s on fresh clusters, past their journals' first lap:

| | e4f9a9eb | Now | Ratio | Aim |
|---|--:|--:|--:|--:|
| 1,000 × 1, thousands a second | 90 (77–96) | 160 (151–170) | 1.78 | 1.75 |
| 256 × 16 | 260 (224–268) | 434 (415–474) | 1.67 | 2.2 |
| µs at 20,000 a second | 214 (206–216) | 128 (127–132) | 0.60 | 0.45 |
| A lone write, in ms | 1.2 | 0.9 | | No worse |

A single command takes the gateway 14 to 19 µs, of which about two thirds are the kernel's, as before: over loopback they include the client's side of TCP. No function of Baton's has over 2.3%. With pipelines the gateway is 3 of 10 µs, and its largest items are waits for memory. To serve 2.9 times e4f9a9eb on the five cores that this kernel gives, an operation must fall to 6 µs.

## A scan's round trips

A gateway's `SCAN` read one partition at a time, so a scan of few keys took 1,024 round trips. It now asks as many together as it seems to need, up to 32, but no more than it has read already. The pages are the same. An empty scan takes 37 trips, and at most half of the reads are wasted.
