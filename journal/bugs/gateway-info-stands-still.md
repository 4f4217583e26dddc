# A gateway's `INFO` kept old figures for as long as there was no controller

**Found by** an independent tester of applications and stock clients (a model).

**How it showed.** With two of four nodes dead, `INFO` showed 1 key 15 s after 134 more had been acknowledged.

**Cause.** Only the controller adds up the nodes' totals, and the gateway kept the last for ever.

**Fix.** Totals that have stood still for 12 s are left out, as they are before the first come. A sum over the nodes that answer would be no truer, since it would lack the partitions that are down.

**Test.** `TestInfoLeavesOutTotalsThatStandStill`.

**Cost.** None. **What remains:** for about a second after a role change, a partition may be counted twice or not at all, since the nodes report at different moments.
