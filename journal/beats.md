# Beats, spaced syncs and shared threads

## The problem

The cluster took over four of its six cores at any rate from 20,000 operations a second up. It spent all spare time on smaller batches: at 20,000 an operation cost 3.5 context switches, a quarter of a sync, six packets and 210 µs, against 50 µs flat out.
On this virtual EPYC a packet costs 4.5 to 7 µs, a timed sleep 16 to 35, a wake-up 25 to 53, and a sync 67 to 114. Bare metal probably sleeps more cheaply, and so gains less.

[Pacing had failed before](struct-copies.md), probably because only one stage was paced, and the others spent what it saved. In a prototype at 30,000 a second, pacing only the gateway left 132 µs, and pacing everything 80.

## The design

- **A beat** (`loop/beat.go`). A worker looks at its sockets once in a beat, and naps in between. Rounds for posted tasks still run at once, but end no poll.
- **The gateway chooses it** (`gateway/base/pace.go`): a fifth of the time that a worker needs to serve each recent caller once, no longer than it takes to gather 64 requests, and at most 0.4 ms ([later](waking-clients.md#many-nodes-with-few-requests-on-each-link) 0.8, while requests wait long). There is none without 32 callers, four requests under way and 0.6 of a core at work. Half of that keeps it, since a beat saves the time by which it is judged.
- **It tells the nodes,** with `ONCE.BEAT`, from format level 5. At level 4 only the gateway has a beat.
- **Syncs** start at most once in 2.5 beats. It was 1.5 for the figures below, and [later trials](waking-clients.md) answer some of what they leave open.
- **Shared threads** (`loop/shift.go`). As few threads as stay 70% busy take the loops in turn.

**Why the node does not find its own beat.** It sees only links. Twenty thousand requests a second from a thousand callers look just like the same from 32 busy ones, with as many in flight and as many in a packet. The first lose nothing by a beat, and the second lose most of their rate: a fixed beat of 1 ms took 16 connections from 12,000 to 3,000 a second.

**Why threads swap loops.** In the prototype a thread kept its own loop, and ran others' as guests. A guest's task that hung then held up the host's loop, which looked idle to the watchdog. Now all loops are lent, and after 8 to 16 ms without a turn each free thread takes any free loop. So only the loop that hangs stands still, and the watchdog needed no change.

## Figures

`benchmarks onsale` on a quiet machine, with six cores for three nodes and the gateway, in three runs of 2 s. These are medians, with the worst run in brackets. Reads still waited for their polls.

| 1,000 connections: write p50, p99 in ms; µs an operation | 20,000 a second | 40,000 | 70,000 | Flat out, and thousands a second |
|---|--:|--:|--:|--:|
| No beat | 2.7, 5.9 (6.2); 208 | 3.3, 8.7; 110 | 6.0, 16.0 (19.7); 67 | 6.7, 16.3; 52; 87 (84) |
| At most 0.5 ms | 3.8, 6.0 (6.1); 142 | 4.2, 7.6 (9.0); 91 | 4.8, 10.8 (a stall); 57 | 6.4, 13.7; 40; 113 (103) |
| 0.75 ms | 4.9, 7.2; 126 | 5.2, 8.7; 80 | 5.8, 11.0; 55 | 6.9, 13.7; 40; 106 (106) |
| 1 ms | 5.8, 8.4; 108 | 6.3, 10.0; 71 | 6.9, 12.8; 54 | 7.5, 14.5; 38; 101 (94) |

**Half the time at 20,000 a second has a price that was refused.** A write waits for a beat at seven places, so it is slower by about three beats. Where there was no queue, its p99 rises with its median. A beat of 1 ms gives 0.52 of the time, and adds 2.5 ms to p99. Half a millisecond gave 0.68, and left p99 level in that sitting, but not in the next, below. So the bound became 0.4 ms.

Other shapes, with beats of at most 0.5 ms and both short ways, likewise:

| Thousands a second; write p50, p99; µs | No beat | Beats |
|---|--:|--:|
| 10,000 a second | 1.7, 5.1 (7.0); 372 | 3.0, 5.0 (8.5); 257 |
| 20,000 a second | 2.1, 5.0 (8.5); 207 | 3.6, 5.5 (8.4); 128 |
| A lone client, which gets none | 1.5; 1.10, 2.5 | 1.5; 1.10, 2.1 |
| 16 connections, likewise | 13.0; 1.7, 3.1 | 13.1; 1.7, 3.3 |
| 64 connections | 27 (26); 2.4, 5.6 | 28 (27); 2.5, 4.9 |
| Eight workers a node and six in the gateway | 64 (62); 8.2, 24; 71 | 117 (112); 6.5, 14; 45 |
| The slowest request at a kill, in ms, at 100,000 a second | 23 (37) | 24 (28) |

Each part's own gain, in an earlier sitting with beats of 1 ms:

| | µs at 20,000 a second | Switches and syncs an operation there | 256 × 16: thousands a second; µs |
|---|--:|--:|--:|
| No beat | 210 | 3.7, 0.26 | 266 (252); 17.4 |
| All | 103 | 1.32, 0.09 | 295 (287); 16.5 |
| Without shared threads | 111 | 1.49, 0.09 | 309 (292); 15.4 |
| Without spaced syncs | 116 | 1.63, 0.19 | 301 (290); 16.2 |
| Gathering 32 requests, not 64 | 100 | 1.31, 0.09 | 318 (279); 15.5 |

The last column's differences are within its noise. Sharing matters more with many workers: with eight in each process, the prototype served 159,000 a second with it, 133,000 without, and 60,000 with no beat.

A journal's thread that naps never passes through Go's scheduler, so the runtime's monitor took it for a hog, and woke 3,000 times a second. It now yields every 4 ms, which took the switches at 20,000 a second from 1.32 to 1.12.

## As it stands

At 291f7b76, with early reads and both short ways, on the same machine. The first of the three runs was disturbed by the machine's host.

| Thousands a second; write p99; µs; cores busy | 1,000 × 1 | 256 × 16 |
|---|--:|--:|
| No beat | 112 (98); 18.4; 41; 4.6 | 352 (332); 26.3; 12.5; 4.5 |
| **At most 0.4 ms** | 121 (121); 15.9; 38; 4.7 | 395 (394); 21.9; 11.9; 4.8 |
| Without shared threads | 126 (117); 17.0; 38; 4.8 | 384 (377); 22.5; 12.3; 4.9 |
| At most 0.2 ms | 130 (114); 16.3; 36; 4.8 | 375 (338); 24.5; 12.8; 4.8 |
| At most 0.8 ms, gathering 128 | 134 (129); 14.3; 33; 4.5 | 379 (370); 22.3; 11.7; 4.6 |

| Write p50, p99; µs | No beat | At most 0.4 ms |
|---|--:|--:|
| 20,000 a second | 2.4, 5.4 (8.7); 210 | 3.2, 4.9 (7.8); 138 |
| 80,000 | 4.8, 15 (272); 59 | 4.3, 9.3 (16); 53 |
| The slowest request at a freeze, in ms: the worst trial's is in brackets | 71 (87) | 74 (86) |

So beats give 1.08 and 1.12 of the rate, far from the 1.4 of the prototype, which included early reads. At 20,000 a second they take 0.66 of the time, where the aim was 0.45.

**What is left.**

- Over one core of six stands idle at every length of beat, from none to 0.8 ms. So beats in turn are not what idles it. An earlier trace found threads waiting behind others while a core was free, and pinning each worker to a core gained 1.27. That may be this kernel's alone, and was not built.
- With early reads, 0.8 ms served single commands 6 to 10% faster in each run, and pipelines 4 to 6% slower. A bound that rises once the gateway is saturated might take the one without the other. It was not tried.
- With single commands the gateway's sockets are the floor: its 20 µs an operation are the same with any beat, and about three fifths of them are in the kernel.
- **The stalls when load begins are not traced.** Three of 60 runs of one sitting had a p99 of 220 to 550 ms, one of them with no beat. In the 78 later runs a monitor watched for threads that the kernel held for over 120 ms, for TCP's timeouts and for full backlogs, and reported none. Only one of those stalled, with no beat, at a rate near its limit while the host was taking the cores.

## What did not help

The prototypes are in `patches/speed-prototypes-on-the-split.patch`.

| Design | Result |
|---|---|
| Workers write the journal themselves | 41 thousand a second, against 76 |
| A futex for the journal's thread, `RWF_DSYNC`, and raw waits | 73, against 77 |
| Waves of new work, aligned by the clock | 112 to 144 µs, against 104 to 124 for beats |
| Posts that end a nap | 1.35 of the time, at 30,000 a second |
| Busy polling, with one core a node | 0.71 of the rate |
| Beats for direct clients | No gain, and up to 7% lost |
| A beat of 1 ms only once the gateway's workers are 30% busy | A beat makes them less busy, so at 20,000 a second it came and went: 129 µs, with p99 still 8.1 ms |

**Wrong guess:** that the longest beat that a crowd could afford would also serve the most. While reads waited for their polls, 0.5 ms served more than 1 ms did.

## In the simulator

Its few clients would never be a crowd. So in two seeds of five, in each family with gateways, each counts as 500 (`Magnify`), and beats and shifts come and go with the load. A run's summary counts the naps.
