# Three checks knew too little

**Found by** the simulator. In each seed the system kept its promise, and the run is unchanged by the fix.

| Seed | What failed | Cause | Fix |
|---|---|---|---|
| `recovery` 4000614 and 6000868 at ff0b2aff | A node did not set aside changes that a recovery had in fact kept. | The simulator completes pruned failover logs from what it has seen, but began to look only at the disaster. | It looks from the start. |
| `sweeps` 4000354 at ff0b2aff | `P8 cause`: an id was "lost to a recovery" just after that had ended. | P8 allows it. A gateway learns that an id is gone only at its next use. | That error is allowed for the five minutes for which a gateway keeps an idle id. |
| `sweeps` 2005046 at a17022a2 | `P8 answered`: a `DEL` was refused after a cut and its rivals. | The cluster had been upgraded, so its clients did not record bare commands as atomic, and [the rule for transactions](../rivals-and-faults.md) passed them over. | They count, unless the level was surely still 4. |

A wrong guess at the last was that its only rival was answered too late to count. That change was dropped.

**Tests.** Two cases each in `TestGatewayRules` and `TestOnlyAFaultAndRivalsTogetherExcuseARefusalInACalm`, of which one must fail. The first row has only its seeds.
