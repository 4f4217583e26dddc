# The nodes wait for memory and the kernel, not for instructions

## The problem

After [the short way](short-way.md), four targets over e4f9a9eb were missed. We set out to remove the largest item of the profile, again and again. There was one large item, [a lone node's poll](one-machine.md#the-poll). **All four are still missed.**

| Over e4f9a9eb | Before | Now | Target |
|---|--:|--:|--:|
| The nodes' instructions for an on-sale operation | 0.553 | 0.545 | 0.42 |
| The nodes' processor time | | 0.77 | 0.45 |
| Direct pipelines: processor time; rate | 0.79; 1.31, in an earlier sitting | 0.82; 1.17 | 0.65; 1.5 |
| One node on eight cores: rate | 1.21 | **1.6** | 2 |

The processor time is the median of 0.76, 0.77 and 0.89, with both releases at once on four crowded cores, each behind its own gateway. The target is for saturated nodes under the prototype's own load, which was not run again.

Rates are from a quiet EPYC with a real disk, with the builds in turn and every answer checked. The direct row's fall is between sittings: the build before these changes, but for the parser, served the same as the one after (below).

## What each change gains

Instructions are those of `scripts/cost` for pipelines through a gateway, of 10,560. Times are µs an operation in that part of the profile, with both builds at once on four crowded cores, where the nodes took 17 or 18 µs in all.

| Change | Instructions | Time | |
|---|--:|---|---|
| Parsing a word at a time, with no second check of bounds | −170 | 70 ns a request became 56, in a loop (64 in one run of three) | The gateway's count fell by 70 too. |
| The journal fills an item in place | −35 | Not timed | |
| A directory of up to four segments lies in its store, so a read looks ahead in four steps, not five | −35 | 0.89, 0.84 became 1.00, 0.82 | No gain shown in time. |
| A stream's reminder prefetches in two steps | +25 | 0.34, 0.18 became 0.26, 0.13 | |
| A replica asks at once for all that taking in a row needs | +15 | Taking: 0.48, 0.29 became 0.46, 0.26. Applying: 0.41, 0.27 became 0.37, 0.24. | |
| A direct client's held replies are prefetched | | 0.41 became 0.39, in one pair | Within the noise. |
| A direct client's `EXEC` takes the short way | Hardly any | 0.14 became 0.09, in one pair | Queueing its commands is unchanged. |

Together they are about 1% of the time, which no rate can show. Direct pipelines served 674, 710 and 787 thousand a second with only the first two, and 692, 688 and 798 with all. e4f9a9eb served 604, 592 and 652.

## What did not pay

| Design | Result |
|---|---|
| [A CRC for short records, in assembly](patches/short-checksums.patch) | About 225 instructions fewer, by estimate, but 32 ns for 36 on a record of 390 bytes: each step waits for the last. It would have moved the count and not the time, so the standard library stays. |
| [Prefetching for later commands while earlier ones run](patches/prefetching-while-commands-run.patch), in place of a phase for each group | The link's reader took 2.99 and 3.14 µs, for 3.00 and 3.14. Direct pipelines served 669, 695 and 837 for 674, 710 and 787, and a lone node 1,387, 1,451 and 1,475 for 1,436, 1,417 and 1,380. We had expected 3 to 4%. |
| Huge pages under the program's code, and under the first 8 MiB of keys | 1.10, 0.99 and 1.03 of the time. |
| Direct groups of 32, with [less prefetching for glances](patches/less-prefetching-for-glances.patch) | 1.00 and 1.03 of a lone node's time. |
| Turns of 1 ms for direct clients, and 64 answers in a round | 763 and 738 for 700 and 759. A lone node: 1,334 and 1,381 for 1,369 and 1,314. |
| An active forgets its finished roll calls only when it needs the room | 0.160 µs for 0.159. |
| One worker a node, for direct pipelines | 6.0 µs for 6.5, but 620 and 630 thousand a second, on 3.7 cores. |

## What stands in the way

### Instructions

With warm caches, the parser runs about ten instructions in a nanosecond. At half that pace, all 10,400 would take 2 µs of the nodes' 7. So the missing 2,400 are worth about 0.2 to 0.4 µs, and they lie in hundreds of functions.

| Stage | Instructions | Its dearest parts |
|---|--:|---|
| Replicas: applying; taking | 1,320; 1,040 | Growing tables 160, SipHash 100, decoding each change twice 200 |
| Commands and store | 1,480 | Copying values 130, finding slots 90, walking packed hashes 190 |
| Dispatch and checks | 1,270 | None over 100 |
| Looking ahead | 1,180 | SipHash 190, the prefetches 220, locking 130 |
| Streams; parsing | 810; 790 | |
| Record and frame; answers; journal; scripts; the rest | 620; 600; 520; 420; 320 | The journal's CRC 300 |

SipHash cannot go, since its value is a scan's cursor, which must hold across a failover between releases. A checksum for each record is in the journal's format.

### Processor time

This is a profile of three nodes under `benchmarks onsale --cases pipelines`, on crowded cores. The kernel has 35% of it, and the collector 0.2%.

| Part | Share |
|---|--:|
| The link's reader: writes, scripts and transactions 12, looking ahead 6, glances 4, parsing 3 | 26% |
| The journal: syncs 6, writes 4, checksums and copies 2 | 15% |
| Sending to replicas, and their receiving and answering | 12% |
| Ticks, reports and heartbeats | 8% |
| Replicas taking and applying | 7% |
| Streams and their reminders | 6% |
| Go's scheduler; naps and polls | 6%; 4% |
| Links' sockets; checkpoints | 4%; 3% |

No line of Baton's own has 0.5%. The prefetch instructions have 6%, copies of bytes 3.7%, and allocation 2.3%.

**On this virtual machine, huge pages do not widen the TLB.** In a region of huge pages, a chase through 8,192 cache lines took 7 ns a step if they were adjacent, and 31 if each was in another 4 KiB. A read touches about ten such pages, and a write several times as many, since each part of a partition is a separate allocation.
That would explain why overlapping prefetches with work gained nothing, if a prefetch waits for its page walk. We did not show that.
One page for all of a partition's state might save a third of the walks. It was not built: the store and the active's state are replaced while gates and snapshots still refer to them.

### Direct pipelines

A client's pipeline of 16 is split over three nodes, so each read and write of a socket carries about five commands. On the quiet machine the kernel has 43% of the nodes' time.

| Part | Share |
|---|--:|
| Running commands, of which 6 are glances and 2 scripts | 24% |
| Writing to clients, with their wake-ups; reading from them | 15%; 3% |
| Replication, half of it in sockets | 16% |
| The journal | 11% |
| Parsing and looking ahead | 8% |
| Gates; checkpoints; ticks | 2% each |

The rate of 1.5 needs 900,000 a second. With folders in memory this build served 830,000 and 972,000, against 700,000 and 759,000 on the disk. So the whole cost of the disk, its waits included, is about the size of the gap. Of six cores 4.8 are busy, [as through a gateway](waking-clients.md).

### Bytes on disk

Unchanged. [What is left](bytes-to-disk.md) needs a new layout, or breaks a promise. A checkpoint's second pass over its records is 0.8% of the time.
