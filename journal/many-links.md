# Surges through many links

It follows [credit](credit.md), which left three things open: real runs on starved cores that ended in doubt, the windows that have no credit, and a bare write in doubt.

Real runs here had four nodes on one core, and the gateways and 1,024 connections on three more, of a machine with a load of 20 to 240. Trust their counts more than their rates. Simulated ones are `many_gateways_test.go`'s, where a node takes 3 MB a second.

## On a quiet machine

[The manual](../docs/performance.md#a-surge) has the table. Before these changes, at 5d239568 and on a noisier host, 1, 16 and 64 gateways served 0.83–1.14, 1.05–1.22 and 1.21–1.79, with a p99 of 0.41–0.63, 0.30–0.32 and 0.35–0.49 s, and nothing in doubt. So light commands fare as before.
Shares far over 1 show that the closed loop, which runs on a new cluster for 4 s, understates the capacity. The widest gap is one gateway's p99. It has one core for 1,000 pipelines and their refusals, and was not profiled.

## Large and crossing writes

A link's heavy window was at least 1 MiB, and a worker's crossings at least 256, however many gateways there were.

| `UNKNOWN` in a fourfold surge, one run each | 1 gateway | 16 | 64 |
|---|--:|--:|--:|
| Real `SET`s of 100 KB: before | 0 | 2,135 | 7,054 |
| After | 0 | **1** | **2** |
| Real `MSET`s of three keys: before | 0 | 488 | 831 |
| After | 0 | 0 | 0 |

Two more runs each, when the nodes could take only 400 large values a second, left none through 16 gateways, but **434 and 257** through 64. Links had been closed as silent, and each had held up to eight requests where one was due. Served commands still have a p99 of 1.6 to 1.8 s, as through one gateway: these connections send one command at a time, so they wait and are not refused at once.

The steps were made in this order, and each row has those above it. They were not measured apart. The figures are simulated writes in doubt.

| Step | 33 KB, 16 gateways | 33 KB, 64 | 24 KB, 64 | Crossings, 16 | Crossings, 64 |
|---|--:|--:|--:|--:|--:|
| Before | 2,161 | 2,405 | not run | 1,668 | 2,267 |
| Divide the least sizes by the node's count of links, and measure the pace over an answer's time (`admit/sharing.go`) | 46 | 869 | 1,276 | 4 | 895 |
| Do not take slow answers for an outage (`admit/many.go`) | 0 | 5 | 5 | 0 | 16 |
| Time the reports, and use that lag | 0 | 0 | 1 | 0 | 0 |
| Judge a late write by its own timeout | 0 | 0 | 0 | 0 | 0 |

**Our guess that dividing the floors would do was wrong.** It leaves a link one or two requests, so it hears nothing for as long as the node's queue is. Even light requests of 24 KB, which had credit, failed that way. These rules had read such a link wrongly:

| Rule | What it did | Now |
|---|---|---|
| A silent link excuses a backlog | It turned refusals off for the whole surge. | A second silence in a row ends the excuse. So does a node whose links mostly refuse. |
| A window that is stuck lets each other partition send one request | Every window looked stuck. | It must be stuck for two of its own answers' times, on a link that does not lag. |
| A crossing with a silent partition passes its windows | Every partition looked silent. | Likewise. |
| A late write is refused only where 32 clients wait | No gateway had 32. | Its own are multiplied by the number of links. |
| The mean time moves an eighth for each answer | It showed 0.4 s when answers took 1.2. | An answer after a gap counts for more. |
| A crossing is taken back before its timeout | The request to skip waited in the same queue, and the crossing's own answer was ignored meanwhile. | It is left alone while the lag explains its wait. |
| A write gets its number once its id is open | That took a whole pass through the queue. | It is refused if too little time is left. |
| A write is late after a hold of 600 ms | One that inherited the hold of the command before it started with 91 ms left. | Its timeout decides. |

Most of these apply only from eight links on, and at format level 5. At level 4 the floors still add up.

**A cold start.** The first links to report are told of only a few others. So a worker assumes 16 until it is answered, and for 250 ms more unless it is alone. Without that exception, and without waking the lines at the first answer, one gateway refused 4 of 1,336 `MSET`s of a crowd that it serves.

**Cost.** A closed loop of `MSET`s through 64 gateways got 591, 1,607 and 638 a second before, and 460, 803 and 1,058 after, in turn. Two shorter turns favoured the old build. A loss is not ruled out.

## A stall as a surge begins

In those real runs a node read its links and answered pings, but saved late. So every partition passed the stuck window at once. Among many links heavy requests now pass one at a time, and none passes while its link is down.
That alone left 18 and 2 real writes in doubt, against 2 and 109, in turn, which shows nothing. In the run with 18 no link was closed, and the two that we traced were each their link's only request.

To simulate it we stalled all disks for 0.7 s, and found a greater cause. The node then reports over a second as its time to save, and every link made room for that.

| Writes in doubt, in this order | 33 KB, 32 gateways | 33 KB, 64 | 24 KB, 32 | 24 KB, 64 |
|---|--:|--:|--:|--:|
| With one pass at a time | over 240 | over 240 | 265 | 453 |
| Bound that time by the link's quickest answer (dropped: a link's first answer may have met the stall) | 2 | 41 | 2 | 161 |
| Trust only a time that has lasted (dropped: with syncs of 100 ms it refused 1,270 commands at 60% load) | 0 | 5 | 0 | 37 |
| **Trust a short time at once, and one over a quarter of the timeout when it has lasted** | 0 | **2** | 0 | **47** |

Through 24 gateways it had been 431 and 214, and is now none (`TestAStallOfAllDisksAtTheStartOfASurgeLeavesNoWriteInDoubt`). Three of those needed one more rule: the last client of a crowd found nobody in line, and so started with 109 ms left.
With a stall of 1 s, 32 gateways still leave 1, and 64 leave 37 and 59. One request on each of 64 links is there a queue of 0.5 to 0.7 s, and light ones still get one for each partition. Only a node that grants turns could go lower.

## Starved cores

Forty busy loops joined the nodes' core as a surge through 64 gateways began, and 150 the gateways' three. That left 105 and 193 writes in doubt. We logged each one's queue and link.

- **Most had been sent with nearly their whole timeout,** on links whose answers took about a second. Each link was at its least credit of about ten requests, and 64 of those were too many. So a link now drops that floor while a crowd is behind and answers take a quarter of the timeout.
- The rest had started late, by the last rule above, or because the node's word of a crowd lapsed before its next answer came.

| Three runs each, in turn | `UNKNOWN` | Served, thousands a second |
|---|--:|--:|
| With all else, but with the floor | 288, 144, 180 | 7.5, 10.3, 11.2 |
| Without it | 2, 0, 0 | 6.0, 5.8, 9.6 |

A first try only shut the gate sooner, and changed nothing, since the short way does not look at the gate while a link is within its credit.

**It is not cured.** Two later runs, while the machine was busier, left 895 and 164. In the first the nodes served a fiftieth of their capacity, and gateways closed their links as silent. A node that cannot save and answer one write in a timeout leaves it in doubt, whatever a gateway does. `TestKnownIssueANodeThatSuddenlyGetsSlowLeavesWritesInDoubt` is that case, with one write in flight.

**A skip on a second connection was not built.** It passes a backlog in the link, and these links held about ten small requests. The wait was for the node's core, which the skip needs too, and it must be saved as a write is. It would still help a write behind a young script. Deferral is not begun.

## A gateway that refused was starved

On separate machines near their capacity, a gateway that had begun to refuse was served about half of what its twin was. We guessed at the targets: its links aimed at a thirtieth of the timeout, while the others kept the node's queue at a ninth. That is so in simulation, where four such gateways of sixteen got 0.09 of the capacity.

A report now says whether its gateway refuses, and all of a node's links take the tight target only if most of its work is for those. The four get 0.23 or 0.24. Waiting for the node's word raised an even surge's p99 from 200 to 340 ms, so a link uses the tight target for its first reports, which brings that back.

## A bare write in doubt

It still holds up its connection's healthy partitions. P8 says that it lands before the connection's later commands on each of its partitions, or never, and only its home can say which. Those commands [no longer hold up the rest](bugs/a-write-in-doubt-froze-its-connection.md), but none of these was built.

| Option | Why not yet |
|---|---|
| Hold only the commands on its own keys | That weakens P8, and a consumer could see the difference. |
| Give the request a deadline | A delayed request would be stopped only by clocks. |
| Have each lender promise never to lend to it | This keeps P8. The promise must be logged to outlast a failover, loans must name their request, and a lender that has already lent must still wait. |
