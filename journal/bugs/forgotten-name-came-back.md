# A name came back after `baton forget`

**Found by** an independent tester of clients and connectors (a model).

**How it showed.** A `CHANGES.CONSUME` client closed, and its name was forgotten at once. The name came back, and a run with `FROM SNAPSHOT` got none of 100 keys, with no error.

**Cause.** A gateway's member outlives its connection by a second, and an idle client by `STALL`. Forgetting deposed it, so it claimed its partitions again, from its own "now".

**Fix.** `Forget` first asks for the name's processes, waits up to 5 s for those that follow its databases to leave, and otherwise refuses. If no list can be had it goes on, since forgetting may be what frees a disk.

Another tester (a model) forgot a name whose process had stalled, and so was on no list. When it went on, it skipped 3,000 of 5,001 changes and said only `deposed`.
Nothing tells a frozen process from a dead one, so forgetting cannot refuse. But a `Now` name stores its starts when it joins, so a process that later claims a partition with no position ends with an error.
It does not if some partitions were down when it joined, since their starts may still be on their way. With `Start` or `Snapshot` it gets everything again.

**Test.** `TestANameThatIsForgottenStaysSo`, `TestAStalledProcessDoesNotStartAForgottenNameFromNow`. Another test forgot a name whose consumer it had not closed, and closes it first.

**Cost.** Up to a second for a list that nobody has asked for lately, and 5 s while partition 0 is down.
