# A standby in a second region

## The problem

The only answer to a lost region was to restore an archive. That takes as long as loading all the data, leaves gateways on dead nodes, and does nothing to stop the old cluster. We wanted a second cluster that is loaded already, loses about a second, and serves within 3 s at any size.

## Options

| Design | For | Against |
|---|---|---|
| **A shipper outside both clusters, and a standby that keeps records past its mark unapplied** | Marks, `SINCE` and snapshots exist for archives. A promotion needs no shipper, and no bucket. | Those records take memory. All bytes pass through one process. |
| The standby's actives fetch for themselves | It grows with the nodes. | Something near the primary must still take marks, and every node needs a second map and logins. It could replace the relay later. |
| A restore that goes on applying an archive | No records wait in memory. | A promotion must finish a half-applied mark from the bucket. Archives have no request ids or mail. |

Only the first was built. Before that, an exhaustive model of two partitions passed ten searches of 32 million states in all, and failed for each of 24 flaws that were put in it. A spike on real copies passed 300 seeds. Neither is in the repository.

## The rules, and what breaks without each

| Rule | Otherwise |
|---|---|
| Every change of mode gives all partitions a new epoch, which keeps that mode. Partitions whose members seem dead get one too. | An active that was only thought dead serves on in the old mode. |
| A standby writes no record, so its copies are prefixes of one log. Its epochs leap past the primary's. | Its branch records would fork the log. A restart would seal a copy beyond its map. |
| A mark is committed once every member holds it, in one term, and never goes back. | A failover in the standby loses part of the mark. |
| The saved point stops at the mark. | Applied records cannot be cut, so a promotion tears transactions. |
| Snapshots are loaded only without a mark. The first mark afterwards is no lower than any log's end at the start of its epoch. | A second shipper's later records have been saved past the mark. |
| After a promotion, an active cuts to the mark only if its log has no branch from since. | Either a partition whose first active dies keeps its tail, or a later failover cuts new writes. |
| Time starts as far behind the node's clock as the primary's can be. | A standby whose clock is ahead frees held seats early. |
| The clocks are compared [while loading too](bugs/a-torn-promotion-expired-keys-early.md). | The same, after `--accept-torn`. |
| Homes drop [the former primary's mail](bugs/a-promotion-repeated-messages.md), which they know by its epoch. | A message that was published after the mark is heard twice. |
| A primary that hears of a later reign is fenced for good. Clients go to a later reign at once, and never back. | Two regions sell, or a gateway returns to the one that restarted. |

## What changed on the way

- **Floors did not fit.** A floor names the active's epoch, which on a standby is above every branch, so no copy would ever have been recovered. The mark is a standby's floor. That left a race: a partition is recovered from old disks between its answer and the commit. So the map notes its last recovery, and refuses a mark from before it.
- **A load needs no epoch of its own.** The plan was one after each snapshot. Now a loading epoch tells its followers nothing until it has had a snapshot or an append, as in a restore. My first `HELD` waited on such an epoch, which waited for the shipper. That cost 4 s, and showed in a forced recovery.
- **The clocks are compared when a mark arrives,** not by the mark's own time. Marks are shipped in turn after an absence, and a promotion in the middle would have started an hour behind. A standby whose clock is behind is not corrected forwards, since a restart may move its clock up to its logs.
- **History is held by sequence,** as for an archive, and not by index. If a trim takes only records that changed no key, that partition is loaded again. That needed no new kind of record.
- **`lost` follows transactions.** A part that reached its lender after the mark is not lost if its home's record was before it, since the new primary finishes it. Parts that had reached no lender are listed from the home's record.
- **A client never settles on a standby.** If it did, it would not learn of that cluster's own promotion, and would leave it for the old primary when that came back.
- **Users are compared strictly only when the standby is created.** Later a difference is a warning, or changing a password in one region at a time would stop the shipping.
- **A status read the clock even with no standby,** which changed the simulator's schedules. Without that, one seed of each of six families gives the same trace as before, line for line.

## Measured

Both regions had four nodes and 1,024 partitions. With the gateway, the shipper and the load, they shared four cores of a busy machine. A proxy added 70 ms to each round trip to the standby. The on-sale ran through the gateway at 20,000 operations a second.

| Run | Keys | The load's p50 | The mark's age: median, p99 | `promote` until the gateway had answered 4,000 writes |
|---|--:|--:|--:|--:|
| The primary is then killed | 46,000 | not kept | 0.52, 0.96 s | 0.71 s |
| The same, later, with the cores short | 46,000 | 159 ms | 1.77, 5.25 s | 0.95 s |
| Overloaded, and the primary is then frozen | 620,000 | 8.5 s | 3.88, 9.80 s | 1.00 s |

So a promotion meets its 3 s, at sizes up to 150 MiB a node. The mark's age met its 1 s at p99 in one run of three. In the others the shipper logged that it could take no mark for 2 s. I suspect that each mark's first try allows a pause of only 25 ms, and then waits five to ten times as long as it took. [It now starts from the last pauses that worked](bugs/a-slow-node-aged-the-mark.md).

`scripts/cost` shows no rise: 9,925 instructions for a direct command against 9,944 recorded. The primary's throughput with a standby was not measured, since both regions shared their cores.

## Checked from outside

A tester who wrote none of this ran the manual's steps eight times at 065e21520, and checked what redis-py had sent and got through a gateway. No promise was broken.

Each region had four nodes and 64 partitions, on loopback with one clock. Two or three runs shared four cores. The load was a few hundred commands a second: six buyers with transactions over four keys, contended holds of 1.5 to 9 s, pushes and blocking pops, and messages in transactions. `baton follow --name` read it all.

For 14 s, one node or shipper after another was killed or frozen, in either region. Then the primary was killed, frozen, or left running with both shippers dead, and the standby was promoted. In the runs with TLS or a cache, one of the standby's nodes was killed just before. Four seconds later the primary and the shippers came back. All five steps of failing back followed, with 5 s more of faults before the third.

| Run | The primary | The mark's age | `promote` took | Every buyer had sold again | The consumer had a new change | Acknowledged sales that were lost |
|---|---|--:|--:|--:|--:|--:|
| Plain | killed | 0.5 s | 0.22 s | 0.42 s | 1.4 s | 13 |
| Plain | left running | 2.1 s | 0.28 s | 0.55 s | 1.7 s | 178 |
| TLS and users | frozen | 0.6 s | 0.52 s | 0.52 s | 1.8 s | 13 |
| TLS and users | killed | 1.6 s | 0.26 s | 0.34 s | 1.4 s | 150 |
| A cache of 4 MiB, not yet full | left running | 2.0 s | 0.37 s | 0.46 s | 1.4 s | 144 |
| The same, evicting | frozen | 0.5 s | 0.15 s | 0.32 s | 1.6 s | 32 |
| The same, with values of 64 KB | killed | 5.1 s | 0.48 s | 0.34 s | 1.4 s | 529 |
| A cache that evicts for its nodes' 32 MiB | left running | 4.4 s | 0.22 s | 0.17 s | 1.6 s | 706 |

Times are from the start of `promote`. Where the primary was left running, 1.5 s of the mark's age is the wait after the shippers were killed.

| Promise | Found |
|---|---|
| Transactions are whole, and `lost` lists the rest | Of 41,000 acknowledged sales, 39,235 were kept whole, and 1,765 were listed whole. None was both or neither, and no lost one was acknowledged before the mark. Of 44 that got an error, 27 were listed whole, and 17 were nowhere. The list was the same after a restart. |
| No hold ends early | None did of the 212 that spanned the first promotion and were won again. |
| Pops and messages | Of 17,798 items, five were popped twice, each first after the mark. The only acknowledged push that nobody got was listed. None of 9,578 messages was repeated. |
| The old primary is fenced | Status said so within 1.7 s of its return, or the shippers'. No node then served a read, even after a restart. |
| Consumers follow | Each run's lines, with their rollbacks, gave exactly the cluster's last seats, orders and counters. |
| Failing back loses nothing | Both regions had the same keys, apart from holds. The cache that is bound by its nodes had two fewer of 374, presumably evicted after the promotion. Each full copy took 3 to 9 s. |

Some things looked wrong at first, or may surprise an operator:

- **25 of 7,366 holds were short,** by up to 41 ms or 0.46%. All were taken after a promotion. A promoted partition starts about 100 to 250 ms behind, and makes that up at 0.5%, as after a failover. The promise allows 1.5%.
- **Faults in quick succession keep the mark from moving,** though clients hardly notice any of them. Three in a row left it 5 s old.
- **After a clean fail back, `lost` was never empty.** It listed two to seven `expire` lines, for holds that ended after the mark.
- **A named consumer is rolled back to 0,** and gets a snapshot only where the standby's history does not start there. Otherwise it gets every change again.

A second reading of dbbac2099 found no fault. The runs had no clock that was ahead, and no `--accept-torn`, so its comparing of clocks has only its own tests.

## What is left

- **`switchover`.** The design closes the primary, ships to the end of its closed epochs, makes it the next reign's standby, and only then promotes the peer. Fenced epochs are its closed ones. It waits for a simulator with two clusters, which needs a shipper that runs on `platform/host`.
- **`rejoin`.** Failing back is a full copy. The old primary could reload from its own snapshots and records up to the fork.
- **Short rollbacks.** Names are rewound to 0. To go back only to the fork, a standby must be sure to know of each of a name's resets.
- The clocks are compared only while a shipper works, and not during one round of snapshots. Drift since then is not allowed for beyond 100 ms.
- Nothing has run with `--hide-crashes`, or on more than five nodes a region.
- The copies' part runs through seeded faults, one partition at a time. The shipper and loans are tested only with scripted nodes and real processes. No test in the repository follows mail across a promotion, except at its home.
