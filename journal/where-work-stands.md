# Where the work stands

Delete each line when it is done. [Open bugs](open-bugs.md) has each bug that is still open, with its case.

## Bugs, which come before more speed work

[Open bugs](open-bugs.md) lists them all, with their cases. About a dozen still have none. Next, in order:

- **Losses and wrong answers with a fix left to try.** [A second reading](second-reading-of-open-bugs.md) names one for each. The worst are Celery's job in a long outage, three quick crashes, a stop that cuts a pipeline, and a power cut after a pause.
- **[Three seeds that fail](fresh-seeds.md#under-the-stricter-checker)** at 278258ff are only partly traced, and have no case. The `OOM` beside a cache comes first.
- **Fixes that no tester has tried:** each fix of what the testers of the fixes found, since those found regressions in every group; a node out of descriptors; hung fills; `recover` during a refill; two old disks against a third; large tails on slow disks; a cache that shrinks for its copy. The recipes have only been read again.
- **The checker** has [a few wide excuses left](bugs/the-checker-excused-too-much.md). The faults that the simulator records for itself name no node, [so they excuse every partition](bugs/tests-that-were-eased.md). No workload has a standby, and only the simulator's have tracking and eviction.
- **Testers' leads,** from reading or seen once:
  - `Spec.Pops` is false for an `EVAL` that has just left the cache, so such a pop may start with no trail.
  - The first use of 76 long restored scripts stalled another client for 0.9 s. At a full budget of topics, one handover in three dropped a subscriber. Large or mixed pipelines sometimes took two timeouts in an outage.
  - One `BCAST` client with no prefix cut a gateway's writes to a third. 3,000 pipelined `MSET`s took 2.3 s, against v0.5.0's 1.5.
  - A cache was emptied in a rebuild where 33 MiB fitted. A flushed database is freed slowly, and another's load once got `OOM`. A load through the file that takes over 5 s may pass for a hung fill.
  - Three nodes that share partitions, two with wrong clocks, may slew away from the others without end. Over a round trip of 250 ms no heartbeat's time counts, so no clock may start. With the regions' clocks 1 s apart, fail-backs left `TIME` 1.7 s ahead.
  - Zone cuts failed live nodes over in 3 of 15 runs of over 101 nodes, on busy cores. A node with a narrow outbound link is called down again and again.
  - A shipper that was frozen could change a promoted cluster's copies. A cache's policy can reach the standby one mark late. A seal or the way back seemed to create all 15 databases.
- **[Deadlines](deadlines.md)** refuse a late write only when it is due, so one can still be left in doubt behind an outage or slow syncs.
- **Costs to win back:** a supervised gateway now keeps every connection, which leaves the short way and has no quick refusals in an overload (not measured). [A replaced snapshot](bugs/a-power-cut-spoiled-removed-files.md) costs a second sync. Marks wait for the slowest node. [The bound on credit](bugs/a-node-that-slowed-left-its-queue-in-doubt.md) and [the controller's lag](lag.md) have not run on many machines. Only [the plain on-sale](cost-of-the-fixes-since-v0.5.md) has been timed against v0.5.0 in turn.
- The order of messages that broke once with rarer ticks was not found again in 4,950 seeds.

## Failures that can turn CI red

About one simulated seed in a thousand fails. In `pipelines`, that can be [the known limit](bugs/a-power-cut-after-a-pause-ended-holds-early.md) of a power cut just after a pause. Each failure has been of a new or rare kind, and any change of timing deals the seeds anew. The planted bugs' control runs several hundred. A focused test can also stop catching its planted bug, if it did so by the luck of its timing.

- A few [scripted tests](bugs/tests-that-held-under-one-seed.md) fail under some other seeds of their worlds.
- `P8 answered`, if a transaction has [waited over 0.7 s](bugs/a-wait-left-no-time-for-a-failover.md) for its keys when a node is starved. No seed has shown that yet.
- The checker's [search](scouts.md) is still exponential at worst. Runs on real processes have no [hints](hints.md).
- `baton-faults run --seed 1` gave `UNAVAILABLE` to three `MGET`s once, on shared cores. `--sweeps --mixed v0.4.0` can fail on that release's own bugs.

## Checks that are owed

- 10,000 new seeds with no failure; a [check of all promises](promises-under-faults.md) at the on-sale's rate, with the standby too, after any change that follows b82b4d3a. Long pipelines of contended transactions once passed 40 s on starved cores.
- A new tester for the piles, the script cache, and the removal of level 3.
- No tester aimed at them, and some have had one reading: the fixes for closed links, late reads, an empty look ahead and eviction; [tails](bugs/last-writes-dropped-after-a-restart.md); the third of a timeout behind a slow command; waiters in convoys; the beats of 0.8 and 1.2 ms, offers of beats, and links that skip them; the scan's wait for all shared loans. Fills in turn, the lone node's witness and the table of ids have only been read, and the tests of fills were not seen to fail.
- [A load for caches and pops](patches/caches-and-pops-load.patch) found two stale caches. Run it again with the check of promises.
- No seed runs a gateway's general way without beats.
- `packaging/baton.pgo` predates the short ways, but [a new one gained nothing](cost-of-links.md#what-did-not-pay).

## Speed

[The figures](../docs/performance.md#the-on-sale) meet the targets for the open loop, a lone write and failover, and miss the others. They [vary by host](figures-of-v0.5.md).

- Instructions have fallen to 0.55 on nodes and about 0.6 in the gateway, but time much less. [One core of six stays idle](where-the-time-goes-on-six-cores.md), which needs a run on a kernel that does not pack threads, and with single commands the kernel has 81% of the gateway's time. [The short way](short-way.md), [the gateway's](gateway-short-way.md), [piles](piles.md), [beats](beats.md) and [early reads](early-reads.md) have the profiles.
- [One node on eight cores](one-machine.md) serves 1.6 times what v0.4.1 did, against an aim of 2, and 1.2 times once anything has published. It waits for its disk. [Direct pipelines and the nodes' instructions](stalls.md) miss their aims too.
- Not begun: bytes on disk; one link for a gateway.
- [Two patches](where-the-time-goes-on-six-cores.md#two-designs-that-were-built-and-not-kept) for threads that wait for cores need ten or more quiet runs each, with write p99 at a fixed rate.
- Stalls of 0.2 to 0.5 s when load begins are not traced.
- [Atomic bare commands](bare-commands.md) made `MSET` of random keys 2 to 10 times slower, and of contended keys about 15 times. [That and other gaps](slow-commands.md#what-was-left-and-why) remain, such as a first `PSUBSCRIBE` and TLS handshakes.

## Surges and large clusters

- [A surge through many links](many-links.md) still leaves writes in doubt on nodes that get about a twentieth of a core, and dozens of large ones through 64 gateways if the disks stall as it begins. At level 4 the floors of heavy requests and crossings add up over gateways. Whether dividing them slows crossings needs a quiet run. Deferral is not begun.
- [The surge](surges-with-faults.md#the-surge) through 64 gateways with a slow node still left writes in doubt in one noisy run of three since [credit was bounded](bugs/a-node-that-slowed-left-its-queue-in-doubt.md). The sixty have not run with that. A slow link leaves a few writes in doubt, which is not traced. The surge misses its share through one gateway, and its p99 with most faults through 64.
- [A bare write in doubt](many-links.md#a-bare-write-in-doubt) still has its connection refused on its healthy partitions.
- With [the pulse](pulse.md), live nodes are [still failed over](fleet.md#4-the-controller) now and then on separate machines. That a node gives up its roles for a spent quota has been tested only in the simulator. One with 3% of a core left 23 writes in doubt.
- At sixty nodes, [`churn` has no result](surges-with-faults.md#large-clusters) at full length, and `laggards` has one run. Of ten seeds on 105 starved nodes, two failed a live one over. Voters with no copies are not begun.
- On sixty machines [the slowest nodes and uneven admission](where-the-time-goes.md#what-stands-in-the-way) hold the surge to 2.8M to 5.5M, [writes are left in doubt](fleet.md#writes-in-doubt) when two nodes fail or starve together, and [an archive falls behind](fleet.md#marks) at 1.5M. Their upgrade has not run on the last code.
- [A thousand nodes](fleet.md#the-thousand) failed live ones over and changed their controller. They have not run with [the lag](lag.md).
- In a large cluster [packets are still the limit](sparse-links.md#what-stands-in-the-way), most of them on the gateways' links. Behind a narrow network [batches are still refused](bugs/a-batch-was-taken-for-a-flood.md) in a cluster of over eight nodes.
- [Healing](fills-in-turn.md) met 2.5 times the disk's limit in two runs of three, at 2 GB a node. Adding a node takes 3.5 to 6.6 times, often with a write p99 of about 100 ms, which is not traced. On five separate machines neither got quicker. Drains have not been timed.

## Ground

- CI takes about 24 minutes, against an aim of 18. Its first part waits for one gateway test of nine minutes, and the tests on real processes take 15. It starves beside other work, since Linux shares the cores between sessions before it looks at `nice`, so use `chrt --idle` and keep it light. With eight checkouts, Go's cache grows by about 0.7 GB a minute. Start a long run with `setsid`, or its stopped processes get `SIGHUP` when the shell ends. The gateway's tests in one process hold over 14 GB.
- `Copy` has over 300 methods, against an aim of 220. The gateway has no `lane` package.

## Features

The manual is a little over its 50,000 words, with the finer rules in READMEs beside their code. [A newcomer's trial](newcomers-trial.md) covered security, a sink and a backup, and left three small things open. The dashboard's queries are tested, but it has not been opened in Grafana.

[Client-side caching](client-caching.md) has had no run beside an on-sale. It [has had a tester](promises-under-faults.md), but not for `REDIRECT`. `INFO` lacks its fields. If a gateway goes back to v0.4.1 after the upgrade's finish, which is not supported, a slow connection from two handovers earlier can reach it with a stale cache.

[The standby](standby.md#what-is-left) has no `switchover`, no `rejoin`, and no short rollbacks for names. It has passed [a check from outside](standby.md#checked-from-outside) under a light load, but has had no run in the simulator, between real regions, or with clocks apart. On starved cores its mark was 5 to 10 s old at p99, against a target of 1 s, and its cost to the primary is unmeasured.
