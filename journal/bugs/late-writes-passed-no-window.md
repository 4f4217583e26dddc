# Late writes that passed no window were left in doubt

**Found by** an independent tester with a recorded load (a model), at 4f054195: five writes got `UNKNOWN` with no fault, among 10 nodes and 10 gateways on six cores.

**How it showed.** With 800 deep pipelines on four cores, five runs of 30 s left 3, 4, 6, 16 and 8 writes in doubt. We logged each one. Nearly all had started with only 180 to 320 ms left, and then met a lent key or a queue.

**Cause.** While a crowd is behind, a late write is refused as it passes its window. But a bundle's members pass none, and nor does the first crossing on a route. In one run 308 of those started with under 400 ms left, in a crowd.

**Fix.** They too are refused in a crowd, if they have under a third of the timeout left.

**Test.** `TestALateWriteAcrossPartitionsIsRefusedInACrowd`. Three more runs left 0, 1 and 6 in doubt.

**Cost.** Some of those writes would have been in time. The runs had 47,000 to 49,000 refusals, against 36,000 to 51,000.

**What is left.** Plain writes still started that late, 100 to 600 in a run. Either a starved node's silence had passed for a fault, which excuses a backlog, or no crowd was behind just then. To refuse those too [failed to hide real faults](../deadlines.md#the-choices).
