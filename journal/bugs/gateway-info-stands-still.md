# A gateway's `INFO` kept old figures for as long as there was no controller

**Found by** an independent tester of applications and stock clients (a model).

**How it showed.** With two of four nodes dead, `INFO` showed 1 key 15 s after 134 more had been acknowledged.

**Cause.** Only the controller adds up the nodes' totals, and the gateway kept the last for ever.

**Fix.** Totals that have stood still for 12 s are left out, as they are before the first come. A sum over the nodes that answer would be no truer, since it would lack the partitions that are down. If none is, [the gateway counts the keys itself](info-counted-no-keys-without-a-controller.md).

It also gave counts that were never true for about a second after a role change, since the nodes count at different moments. Each now says which partitions it counted, as a sum of hashes. The controller keeps the last counts, for up to 12 s, until a round has every partition once.

**Tests.** `TestInfoLeavesOutTotalsThatStandStill`, `TestInfoCountsEachKeyOnceThroughMoves`.

**Cost.** The counts are older while partitions move. If they do so without a pause for over 12 s, or one stays down, the counts are again those that the nodes gave.
