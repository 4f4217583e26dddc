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
