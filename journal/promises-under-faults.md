# The promises, checked after the short ways

A tester (a model) who had written none of the code ran an independent load and checker on real processes, with five nodes and two supervised gateways. It records every request, reply, message and streamed change, and judges P1 to P11, which include the brief's five. Each run had about a minute of faults, on four cores that other work kept very busy.

| Commit | Faults | Answered | Result |
|---|---|--:|---|
| 53cb5796 | Handovers and crashes of gateways, two at a time, beside kills and freezes | 162,046 | Held |
| 53cb5796 | Cuts, kills and gateways' crashes, with users and large values | 103,966 | Held |
| 53cb5796 | Stalled disks and power cuts, also of all nodes | 147,706 | Held |
| f1dd952a, with the short ways of gateways and links, and beats | Stalled disks, power cuts, cuts and moves | 133,720 | One slow pipeline, one closed subscriber |
| f1dd952a | Cuts, resets and stops, with mixed leases | 206,653 | Held |
| b4416519, with early reads and direct clients' short way | Stalled disks, a power cut, cuts, a freeze and moves | 101,109 | Three slow pipelines |

No run had a wrong answer, or a lost, doubled or torn write. The on-sale ran through a gateway with a timeout of 8 s, with two consumers, a kill, a freeze of 4 s and a disk stalled for 5 s. At 131d4fc4 and b4416519 it had no error and no violation, and no write waited over 0.75 s.

- **Slow pipelines.** The load gives a whole pipeline 40 s. Some have 250 commands, many of them contended transactions across partitions, which run one by one. When that failed in a build that logs idle clients, none had waited 10 s for a reply. So P8 held, as it times each command from its turn. Whether v0.4.0 is quicker there was not measured.
- **Closed subscribers,** four in all, and all at the gateway with a timeout of 1.8 s. None was left with a gap. By reading, a further `SUBSCRIBE` timed out after some of its messages had come. That was not confirmed.

**Not covered:** a high rate, since the cores allowed only 2,000 to 3,000 requests a second, and 30,000 in the on-sale. Whether beats were on. At b4416519, faults of gateways. Old, empty or full disks, clocks, TLS, level 4, backups and recoveries. Nothing tested the dropping of long replies under a real shortage of memory.

## Again, with caches and supervised pops

Another tester (a model) who had written none of the code did this, on four cores of a very busy machine. The promises were the brief's five, P1 to P11, the README's on bad disks and power cuts, and two new ones: no cache stays stale, and a supervised gateway loses no popped element. "Fixed" is 0668a070 with the changes of 75b4340a.

| Load | Commit | Faults | Checked | Result |
|---|---|---|--:|---|
| The independent load above | a17022a2 | Freezes, cuts and handovers; then stalled and empty disks and power cuts; then overlapping crashes of gateways and nodes | 434,399 answers | Held |
| The same | Fixed | Disks, cuts and a crash; then TLS with mixed leases, stops and a drain | 179,748 | Held |
| Its writes, reads and pops, through one gateway | 75b4340a | Kills, freezes, resets, handovers and crashes. A second run added 200 plain readers, and had a beat at each look | 402,125 | Held |
| `baton-faults run`, 96 clients | Fixed | Its default kinds, seed 867387098 | 257,930 | Held |
| The same with `--sweeps` | 75b4340a | The same kinds | 382,763 | Held |
| Caches | a17022a2 | Kills, freezes, moves, handovers, hidden crashes | 15 faults | **[Stale](bugs/caches-went-stale.md)** after both crashes |
| Caches, over TLS | a17022a2 | Kills, freezes, moves, resets, a handover, a crash | 13 faults, 24,830 entries | Held |
| Caches | Fixed, 75b4340a | Mostly handovers and crashes; then kills, freezes and resets too | 38 faults, 19,735 entries | Held |
| Pops, five runs | a17022a2 to 75b4340a | 58 crashes, some of them doubled, or in a failover, a handover or a stop | 653,240 elements | Each was got once, or was still queued |
| The on-sale, two consumers | 75b4340a | A kill, a freeze of 4 s, a disk stalled for 5 s | 75,724 a second | No error or violation. No write waited over 0.59 s |

- **Caches.** 48 connections in five modes and a rueidis client read keys that others set, deleted and renamed, also in scripts, across partitions and with lifetimes. The busy keys slid on, so that no later write hid a lost invalidation. After each fault every entry was compared with its key. When all were right, that was so at the first look, after half a second.
- **Pops.** go-redis, rueidis and redis-py on their defaults, and raw connections with deep pipelines. In four runs others popped while they quit, shut their side, sent bad framing, tracked keys, watched or subscribed. One run had elements of up to 300 KB. The gateway's timeout was 8 s.
- Both checks failed when the load dropped some invalidations or elements on purpose.
- **The on-sale** had a beat of 0.4 ms, and 3.0 million calls on the gateway's short way. Two earlier runs, at under 30,000 a second, held too. With `--hide-crashes` no call takes that way, so the first three runs of the table did not test it. No metric counts early reads.

**By reading.** Tracking gave [a second stale cache](bugs/caches-went-stale.md#client-caching-no-in-an-overload), and trails [a leak](bugs/a-trail-grew-without-limit.md). In the simulator, 50 kinds of write were tried on ten small values, and four on three large ones, near and across partitions. All 290 changes were invalidated but 14, which changed only a stream's consumers and pending entries. Valkey 9.1 sent none for a delivery or an acknowledgement either. The seeded tests of caches passed 25 seeds. Nothing was found in 4f8a91de, c2996136 or 68f338ef, which got no new test.

**Not covered:** either full checker at the on-sale's rate: the independent one had at most 5,500 answers a second. `REDIRECT`. Caches during a beat, or behind a cut, on real processes. Crashes while a pipeline is refused, or with a full trail. Old, full or corrupt disks in the independent load, clocks, level 4, backups, recoveries and the standby. Anything after 75b4340a.

## Again at 3c4037ca

The same loads ran once each on the last commit that changed code, with cores of their own. Whoever ran them had merged that code, and written none of it.

| Load | Faults | Checked | Result |
|---|---|--:|---|
| The independent load, for 120 s | 46, of its default kinds | 768,685 answers | Held |
| `baton-faults run` | Seed 56957523 | 213,728 answers | Held |
| Caches, twice | Kills, freezes, moves, handovers and six crashes | 17,936 entries | Held |
| Pops | The same kinds, with one crash | 245,000 elements | Held |
| The simulator: `gateway`, `sweeps`, `pipelines` and `refills` | Seeds 7000001 to 7000120 | 480 runs | Held |

The standby was in none of these, and neither full checker ran at the on-sale's rate.

## Again, with glimpses, eviction and surges

A third tester (a model) who had written none of the code ran these on twelve cores of a machine whose load was 50 to 120. The promises were those above, and what is new: reads across slots are one moment, a cache gives a key's last value or none, and nothing else is evicted. Most runs had 30 to 45 s of faults. The [new loads](patches/reads-and-surges-load.patch) apply on top of [the last](patches/caches-and-pops-load.patch), and use four gateways.

| Load | Faults | At 0e7a5a93 | At 39c81879 |
|---|---|---|---|
| The independent load | Its default kinds | 121,519 answers held | 168,323 held |
| The same, with every copy compared | Power cuts, also of all nodes, and stalled disks | 141,341; **one closed subscriber** | 166,437 held |
| Its transactions and reads, with mixed leases | Kills, freezes, cuts, resets, moves | 114,966 held | 222,789; **one null `EXEC`** |
| Its writes, flat out through four gateways | The same | 98,576 held | 206,437 held |
| `baton-faults run` | Seed 333044117 | 205,611 held | |
| The same with `--sweeps` | Seed 45966165 | 145,455 held | |
| The same with `--mixed v0.4.1` | Seed 483700769 | 534,339 held | |
| Caches, and pops | Kills, freezes, moves, handovers, crashes | 9,658 entries and 137,640 elements held | |
| `MGET` and `MULTI`s of reads, beside `MSET`, `DEL` and transfers | Kills, also of all nodes, freezes, resets, moves | 39,701 reads held, in two runs | 61,432 held |
| New patterns' subscribers, in those runs | | 246,572 messages held | 446,032 held |
| Four policies of eviction, in those runs | | 34,860 reads held, 647 of evicted keys | 64,484 held, 9,153 of them |
| A surge of 1,200 deep pipelines of counters | Kills, freezes, resets, moves, frozen gateways | 5.6 million writes in two runs, 2.8 million refused, 67 in doubt | 5.7 million, 1.7 million refused, none in doubt |
| Subscribers that keep one channel and change others | Three outages of all nodes | **One of 40 closed** | 35,559 rounds held |
| The on-sale, two consumers | A kill, a freeze of 4 s, a disk stalled for 5 s | 47,775 a second, 12 refusals, no violation | 128,333 a second, no error or violation. No write waited over 0.54 s |

No write was lost, torn or doubled, and no refused one took effect. The checks of reads, patterns, eviction and surges each failed when the load forged a reply.

- **Closed subscribers.** The one of 40 was [a bug](bugs/a-failed-subscribe-closed-its-subscriber.md), which 39c81879 fixes. The other left no line in the gateway's log, so it was not that. By reading, it had dropped all its channels in the second before the outage, and so counted as a new subscriber, as P8 allows. The record cannot confirm this.
- **The null `EXEC`** was reported as a lost write, since the checker takes null for success where it sent no `WATCH`. Null says that nothing was applied. The checker's clients keep a direct connection after a `WATCH` got `MOVED`, and a node should then forget that watch. A look ahead that found nothing left an empty block, which passed for input, so the node forgot it one turn late. A client on the node's core was quicker in 37 of 258 tries with no fault, and in 57 of 274 at v0.4.1. [It is fixed](bugs/null-after-a-redirected-watch.md). The first guesses, a move between the `WATCH` and its read, and the new short way of transactions, were wrong.
- Three runs that looked for more such nulls got only idle cores of a full machine. They missed the limits of 5 s, two never became healthy and so compared no keys, and none had a null.

**The earlier losses,** at 0e7a5a93. The scripts held for large pages, a stored reply that is not RESP, unknown scripts, a full disk under a named consumer, a very large pipeline, pops in a crash, two old disks and a cold archive. New tries held too:

- Two of seven nodes came back on copies 10 s old amid 22,697 writes. Four partitions waited for the third node, and no counter went back.
- Pipelines of 300,000 writes went through a kill, and through a gateway's stop, and each write ran once.
- 120 transactions with unknown or flushed scripts ran whole or not at all (at 39c81879). The first version of this check wrongly expected gateways to share their scripts.

**Not covered:** either full checker at the on-sale's rate, since the independent one had at most 5,200 answers a second. XFS, which this machine cannot mount. Full disks under load, clocks, TLS, backups, recoveries, the standby, and eviction for a node's own room. No metric says how many reads took a glimpse.

## On the last change of code

The same tester's fourteen runs were repeated at b82b4d3a, on 16 cores, and all held: the independent checker with power cuts, a surge and reads across slots; the fault runner, also with sweeps and with v0.4.1; the cases of the known losses; surges, patterns, eviction, caches and pops; and the on-sale with a kill, a freeze and a stalled disk. One more run of the independent checker, with disk faults at four times its usual speed, held over 3.0M changes. The standby was last checked at 065e2152.
