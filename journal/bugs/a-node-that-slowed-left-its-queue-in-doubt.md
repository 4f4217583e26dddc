# A node that slowed left its queue in doubt

**Found by** an independent tester of large clusters (a model), at 4f054195.

**How it showed.** A node that was busy with short scripts from 64 gateways was paused for 15 ms in every 18. In five runs here, 7 to 370 writes got `UNKNOWN`.

**Cause.** Its queue was far longer than the target of 200 ms, so five times that passed the timeout. We logged each link's load, and answers took 320 to 440 ms before the fault. A link may claim half more than an even share, and its gate shuts only at half more again. Each margin was meant for one link, but in an overload all take both. The least credits of 64 links came on top, until answers took 450 ms.

**Fix.** No link passes its part of what the node answers in the lax target. Among many links, a crowd drops the least credit as soon as answers are not prompt.

| Simulated: 512 pipelines through 64 gateways, one seed | `UNKNOWN`, 5 times slower | 6 times | Served with no fault | Refused |
|---|--:|--:|--:|--:|
| Before | 15 | 70 | 40,215 | 2,617 |
| The bound alone | 8 | 43 | 40,074 | 3,638 |
| And no least credit once answers take the lax target | 4 | 99 | 40,100 | 4,284 |
| **And none once they are not prompt** | 0 | 8 | 39,432 | 4,024 |

**What was kept clear of.** [Sixty machines once lost 40%](a-batch-was-taken-for-a-flood.md) when batches were no longer refused, and so all waited for the slowest node. The rules for refusing are unchanged. So is the credit while gateways refuse, as they do in that surge: both margins on the tight target are still under the bound, and by arithmetic the least credit that is dropped is there 3% of a link's. The tester's patch, which always took the tight target, [had refused commands at 60% load](../credit.md#what-each-piece-gains). **Sixty machines were not run.**

**Test.** `TestTheQueueOfABusyNodeIsAnsweredThoughItGetsFiveTimesSlower`. The tester's script held in three runs of three.

**Cost.** The last two columns. The simulated surges serve within 0.03 of the capacity of what they did, and the gateway's count of instructions is the same. These real runs took turns on four crowded cores:

| Median and range | Before | After |
|---|--:|--:|
| A closed loop through 64 gateways, thousands a second; four runs | 59 (43–73) | 60 (50–66) |
| Through 16; three runs | 156 (143–264) | 141 (128–169) |
| Served of 0.6 times that | 0.596 (0.593–0.602) | 0.591 (0.589–0.602) |
| Its p99, ms | 151 (121–154) | 114 (70–119) |

## What is left

`benchmarks surge --cases slow-node --gateways 64` left nothing in doubt in six runs of six when the nodes had cores to themselves. But nor did the old build, so four cores do not repeat [its first result](../surges-with-faults.md#the-surge). When nodes and gateways shared those cores, it left 0 to 158 in four runs, against 0 to 19 before.
In a trace of such a run the queue was only 100 ms long. But the node then answered 700 to 1,600 requests a second, down from 19,000, since it also had to compete for its core. No credit that keeps a node busy survives that. It would take a node that refuses what has waited too long, and so a new field in each request.

On twenty cores of a busy machine, three turns of that surge left a median of 0 writes in doubt, and 1,490 at worst. v0.5.0 left 1,680, and 2,730 at worst. So the aim of none is not met.

Links that all start cold each assume 16. Against a simulated node that takes only 1,000 small requests a second, 64 of them left 3,600 writes in doubt before the first reports were answered and that backlog had gone, as they did before this fix.
