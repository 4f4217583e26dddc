# A search of fresh seeds

## The problem

About one simulated seed in 300 was thought to fail, and CI runs about a thousand. Any change of timing deals them anew.

## What was run

Batches of 40 seeds from 1,000,000 up, on the newest code at the time. Of 19,280, `sweeps` had 4,800. `cluster`, `gateway`, `messages` and `refills` had about 1,900 each, and seven other families about 1,000 each. `votes` and `membership` had none.

| Commit | Seeds | Failed | Which, and why |
|---|--:|--:|---|
| 5d239568 | 2,840 | 0 | |
| c7126c81 | 2,560 | 1 | The checker [left a recovery out of an outage](rivals-and-faults.md#two-things-that-the-excuse-left-out). |
| 00a2824f, d4860c02 | 2,320 | 0 | |
| 68f338ef | 1,880 | 2 | A new rule [forgot transactions that only watch](bugs/a-wait-left-no-time-for-a-failover.md). |
| 503fb1d1 | 200 | 0 | |
| 08f576eb | 3,080 | 2 | [`FLUSHALL` dialled a starved controller](bugs/flushall-dialled-a-starved-controller.md). The checker [misread a slow disk](bugs/checker-took-a-slow-disk-for-one-outage.md). |
| a353647f | 760 | 0 | |
| a2753899 | 1,120 | 1 | [A deadline slid](bugs/a-deadline-slid-in-line.md). |
| a17022a2 | 1,440 | 2 | **[A scan missed a transaction](bugs/scans-passed-a-shared-loan.md).** The checker [passed over a bare command](bugs/three-checks-knew-too-little.md). |
| 0668a070 | 1,080 | 1 | [A slow command left the next no time](bugs/a-slow-command-left-the-next-no-time.md). |
| ff0b2aff | 1,880 | 3 | [The checks again](bugs/three-checks-knew-too-little.md). |
| All those mended | 120 | 0 | |

So one in 1,600 failed, and no kind more than twice. Four were the system's, and eight the checks'. Eight of the twelve were of `sweeps`. No one commit has passed 10,000.

## Wrong guesses

- **That the known kinds were the common ones.** None of the three came up again. To bring one back took [a build that aimed at it](rivals-and-faults.md#a-world-that-was-overloaded).
- **That seeds were CI's greatest risk.** [Scripted tests](bugs/tests-that-held-under-one-seed.md) failed about once in each new deal.

## Ten thousand on one commit

At b82b4d3a, 10,720 seeds ran: 860 each of `cluster`, `gateway` and `transactions`, and 740 each of the other eleven families. Two failed, both on `P8 prompt`, and neither lost data or gave a wrong answer. On the commits since a20a9edf, 11,120 more had passed in the same search, and one elsewhere [failed](bugs/closed-links-made-a-crowd.md) and was fixed.

Both were the checker's, and both of its rules are mended:

- **`queues` 50000482.** An `XREADGROUP … BLOCK 50` got its entry 0.51 s after its own timeout, with a gateway's timeout of 0.2 s. The checker took it to have been sent into a known outage, since no fault had ended. But a restarting node serves each partition once it has loaded that, and the pop's had come back. It was answered 17 ms after another partition returned, which probably had its key on loan. A change of the partition's roles now counts as a chance to send it.
- **`sweeps` 50000451.** A `GET` got `UNAVAILABLE` after 0.76 s, with a timeout of 0.7. It had waited for a bundle in doubt, and so was owed a tenth more. The checker had put that doubt only on the partition of the bundle's write, and not on those of its read. With that changed, the seed passes at b82b4d3a.

## Under the stricter checker

About 6,000 seeds ran while [the excuses were narrowed](bugs/the-checker-excused-too-much.md). Apart from the checker's own faults, and [a late reply](bugs/a-reply-waited-for-invalidations-past-its-timeout.md), three failed. All broke older rules, and all are open:

- **`pipelines` 200060 at 83948eb8.** A key expired about 70 ms early. Its active had been paused for 247 ms with its clock stopped, and all disks stalled 34 ms later, before a power cut. That is [the known limit](bugs/a-power-cut-after-a-pause-ended-holds-early.md).
- **`transactions` 400131 at 629cb87a.** Transactions timed out in a calm, one with `UNKNOWN`. A node had come back after 7 s of large values, and was catching up through a journal of 512 KiB. Once it had rejoined one partition's set, that partition's saves took 150 ms for 3 s, probably behind the other partitions' fills. [A scripted case](patches/catching-up-through-a-tiny-journal.patch) shows saves of up to 151 ms with that journal, and none over 60 ms with one of 64 MiB. Real ones have at least 128 MiB, so it is not listed as a known issue. A backlog of many such journals has not been tried.
- **`transactions` 400256 at 629cb87a.** Three contended transactions were refused in a calm, after a power cut of seven nodes with five copies. The sets took 0.5 s more to grow back and hand over, and no rival was served in that time. It is [a wait that meets an outage](rivals-and-faults.md), with a lull 40 ms longer than the checker excuses.

At 278258ff, 250 new seeds of each of the fifteen families ran, from 9000001. Three of the 3,750 failed. None lost data or gave a wrong answer. All are open, and traced only this far:

- **`caches` 9000142.** Writes to database 0 got `OOM` while a cache had memory. A replica was cut off for 0.5 s, all three copies were needed, and a spare was being filled. So the cache's partition could probably save no eviction. We did not find which node was full.
- **`recovery` 9000222.** A transaction got `UNKNOWN` after its timeout of 0.7 s, though its database took a direct write meanwhile. One node was dead, and two had slow disks. That write took 0.2 s, so it may be the known doubt behind slow syncs.
- **`transactions` 9000231.** Two consumers did not drain in time, in a world with one node, large values and a history of 32 KiB. One was still in the third epoch. We did not find whether they were slow or stuck.
