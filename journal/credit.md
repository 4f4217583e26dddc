# Credit between gateways and nodes

It follows [gateway-overload](gateway-overload.md), whose windows were right for one gateway.

## The problem

The manual advises a gateway beside each application, and our checks used one. With no fault, a fourfold surge through 16 gateways left 2,851 to 9,380 writes `UNKNOWN`, and through 64 it left 100,460 to 140,967 (e4f9a9eb, four nodes on one core, three runs each). Served replies took up to 19 s.

Each queue's window was at least 64 KiB until its link had 2,048 requests in flight. That floor was for each worker of each gateway, and nothing bounded the sum. Sixteen gateways could put 33,000 requests on one node. Refusing also needed 32 waiting connections on one gateway, which one beside a single application never has. And a fault switched refusals off for up to 3.6 s, even in a surge.

## The design

It is in `front/gateway/admit/credit.go`, `overload.go` and `front/session/loads.go`.

1. **A link's credit** is 8 KiB, or its part of 128 KiB down to 2 KiB, and what its node answers it in a target time. Over that, each of its queues gets one request and its own such share. So credit shrinks while answers take longer than the target, and any number of links keep the node's queue near it.
2. **The gate.** While answers are slow, all of a link's queues stop at 1.5 times its credit, and clients wait in one line.
3. **The report,** from level 5. A busy link sends `ONCE.LOAD`, and learns the sums of all links, their number, and how long the slowest copy takes to save.
4. With that, a link gets its part of 1 MiB for bursts, and at least 1.5 times an even share of the node.
5. **The crowd** is counted over all of a node's links. Once refusals have begun, a flooding client may be behind for 75 ms.
6. **No late writes.** Where a crowd waits, a write needs three times the link's delay left, and two thirds of its timeout once the crowd is behind.
7. **The target** is a ninth of the timeout, or a thirtieth while refusing. To that come the quickest answer of the last 15 to 30 s and the node's time to save, up to a third of the timeout.
8. A node returns its heap only after three quiet seconds. It did so 0.75 s after a surge, which held replies up for 0.2 to 0.9 s.

At level 4 there is no report. A link then takes its node to have 16 links, and a save to take as long as its quickest write. Its crowd is its own gateway's.

## What each piece gains

These are a prototype's figures, through 32 gateways, two runs each.

| Build | `UNKNOWN` | Served over capacity | p99, ms |
|---|--:|--:|--:|
| A round that grows with the links, and no excuse in a surge | 92,499–94,653 | 0.29–0.33 | over 10,000 |
| The crowd and quick refusals, with no credit | 67,646–86,869 | 0.25–0.43 | over 9,000 |
| Credit | 0 | 0.63–0.76 | 1,440 |
| And the crowd | 0 | 0.60–0.77 | 720 |
| And quick refusals | 0 | 0.70–0.79 | 330–360 |

| Piece | Without it | With it |
|---|---|---|
| The crowd, at 64 gateways | Nothing is refused, and replies take 21 s | 4 s |
| The gate, at 1,024 partitions | 5,775 `UNKNOWN` | 0 |
| The time to save, with syncs of 150 ms | 1,250 a second, and some `UNKNOWN` | 7,400, as before |
| Room for a burst, with syncs of 50 ms | 202–414 ms | 72–207 ms, as before |
| An even share | A light gateway is served 86–91% | 94–100% |
| A lax target until refusals begin, at 60% load | Two runs of four refused 9,313 and 19,989 | None in six |

**Cost.** As first built it added 260 instructions to a pipelined command's 7,684 in the gateway. Most went to asking how much time a held write had left. That is now asked only after a third of the timeout, and the cost is 71, or 0.9%.

## In simulation

In `many_gateways_test.go` the gateways reach each of three nodes through one bottleneck of 1,000 commands a second. These are exact, for one seed. "Before" is the commit before credit.

| A fourfold surge for 3 s | Before: `UNKNOWN`, or p99 | With credit: served over capacity; p99, ms |
|---|--:|--:|
| 1 gateway | 1,326 ms | 1.00; 196 |
| 16 | 123 | 1.01; 199 |
| 64 | 1,749 | 1.02; 249 |
| 16, single commands | 136 | 1.01; 194 |
| 16, scripts | 250 | 1.01; 198 |
| 4, at level 4 | 1,786 ms | 1.00; 164 |
| 16, and one node of three is killed | 781 | 0.67; 219 |
| 16, and it freezes | 64 | 0.67; 219 |
| 16, and its link is five times slower | 1,468 | 0.77; 601 |
| 4, nodes 120 ms away | 1,931 ms | 0.98; 493 |
| 4, syncs of 100 ms | 2,253 ms | 1.02; 785 |
| 4, one disk with syncs of 80 ms, whose node loses its roles | 10 | 0.67; 778 |

None leaves a write `UNKNOWN` with credit.

## On real processes

Four nodes shared one core, and the gateways and 1,024 pipelines had three more. Two consumers followed everything. The machine had a load of 90 to 230 on 32 cores from other work, so trust the counts more than the times. The e4f9a9eb column is from earlier, quieter runs with no consumers.

| A fourfold surge for 6 s | e4f9a9eb: `UNKNOWN` | With credit, each run | Served over capacity | p99, s | Recovery, s |
|---|--:|--:|--:|--:|--:|
| 1 gateway | 0 | 0, 0, 0 | 0.75–1.01 | 1.2–1.3 | 1 to over 2.5 |
| 16 | 2,851–9,380 | 0, 0, 0, 0 | 0.45–1.17 | 0.43–1.6 | 0.5 to over 2.5 |
| 64 | 100,460–140,967 | 0, **7,085**, 0, 0 | 0.02–1.08 | 0.39–16 | 0.5 to over 2.5 |
| 16, and a freeze of 2 s | not run | 0, 0, 0, 0 | 0.51–1.00 | 0.7–1.6 | 1.75 to over 2.5 |
| 16, and a kill | not run | 0, 0, 0, 0 | 1.01–1.83 | 0.6–1.6 | 0.5 to over 2.5 |
| 16 at 60% load, a link five times slower | 9,000–11,001 | 0, **1**, 0 | | 1.2–1.3 | 1.25 to over 2.5 |
| 16 at 60% load, a node five times slower | 455–8,691 | 0, 0, 0 | | 0.8–1.2 | 0.75 to over 2.5 |

In the run with 7,085, other work left the nodes 7% of their core and the 64 gateways a quarter of one. That is the known issue of a node that gets over ten times slower. The single write behind the slow link was not traced.

`benchmarks surge` ran once on those crowded cores, with a quarter of the gateways on the nodes' one. Through 1, 16 and 64 gateways, e4f9a9eb left 0, 33,800 and 2,170 writes in doubt, and credit left 0, **16 and 2,010**. The last had a capacity of only 2,200 a second. Those were not traced.

The nodes had their whole core in five runs. With consumers, 16 and 64 gateways served 0.87 and 1.03 of the capacity, with a p99 of 0.43 and 0.39 s, and recovered in 0.5 s. With none, 1, 16 and 64 served 1.27, 0.93 and 0.88, with a p99 of 0.36, 0.33 and 0.43 s, and recovered in 0.5, 1.25 and 1.75 s. None left a write `UNKNOWN`. So **the aims of 0.4 s and 1 s are not shown to be met.** With single commands the load could offer only 1.7 to 3 times the capacity, and left none `UNKNOWN`. Sixty nodes were not tried.

## What failed

| Tried | Result |
|---|---|
| A lower fixed floor, of 128 requests | It cured 16 gateways, and 32 took 9 s. Any constant fails with enough of them. |
| The quickest write of the last timeout as the time with no queue | It crept up in a surge, and p99 rose from 0.7 to 2.4 s. It is now remembered for 15 s at least. |
| A period's answers as the rate | Slow answers come in one lump, so the window never shrank. |
| Refusing any late write on a link that had been full | A few pipelines that wait for a fault fill it too. One simulator seed in fifty refused a write that had half of its time left. |
| No excuse for a fault while a crowd is behind | The fault itself makes a crowd, and 107 commands were refused at 60% load. The crowd must be older than the fault. |
| Dating a fault by the age of a request | That includes its wait in the surge, so a kill was excused for 3.6 s. |
| An excuse that only runs out | A surge that began just after a fault had a p99 of 2.4 to 3.1 s. It now ends once a crowd has a timeout of input waiting. |
| 300 ms of patience on any disk | With syncs of 100 ms a window needs longer to grow, and 127 to 344 commands were refused at 60% load. |
| Counting a client as behind only when it joins a line | With smaller windows it stands there for longer than the count remembers. |
| 8 KiB for every link, however many | That adds up too. Through 64 simulated gateways p99 was 354 ms, and a node that became eight times slower left a write `UNKNOWN`. The real runs above still had this. |

**Not built:** a time by which each write must start, with reports of overdue ones. Only a link that became twenty times slower needed those.

**What it replaced** is only the limit of 2,048 requests and the doubling of light windows. We had guessed at 700 lines. The rule for a line that is too long stays, since clients that send one command at a time never flood. The windows of heavy requests and of transactions across partitions kept their fixed floors, which [added up over gateways too](many-links.md).

## A partition that stays out

With one request in 64 for such a partition, the healthy requests on a shared connection waited 1.7 s. Commands for it are now refused at once (`queue/outage.go`).

The first version did so after one timeout of silence, and broke nine tests, most of them of a lone caller that tries again as an outage ends. The gateway learns of that end only from its probe, up to a few hundred milliseconds later. Such a caller holds nobody up, so refusing now also needs timeouts at four different moments. A key that is lent to a home which is out still costs its whole timeout.

## Smaller rules

- **A long script that is moved a third time** is sent once more without its commands, so it is refused with no doubt. To stop renewing its timeout would have left it `UNKNOWN` with no fault. A script across partitions, and a transaction with a `PUBLISH`, are not bounded.
- **An overloaded link** gets twice its last answer's time before it is closed as silent or stuck. A link that is only idle gets nothing more, so a cut is found as soon as before.
- **A starved gateway** fails `/readyz` once standstills in a row have taken half a timeout. Overload must not count, or a surge would take every gateway out of its balancer at once. Pauses under a sixteenth of the timeout are not noticed.
