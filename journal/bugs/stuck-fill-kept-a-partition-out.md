# A fill that hung kept a partition out beside healthy nodes

**Found by** an independent tester of the core (a model).

**How it showed.** With `--min-copies 3`, one node of five was killed. On another, the folder's syncs hung, or large packets were dropped. Up to 8 partitions took no write until the test ended, after 25 s.

**Cause.** The controller counted on a pending copy however long its fill took, and an active reported no stall for a copy that was being filled.

**Fix.** An active that cannot save without fills reports when none has advanced for 2 s. The controller fills a further spare, then tries another active, and so on, with twice the wait each time. It breaks no fill off. A member whose own fill is stuck is dropped if the set can do without it. The tester's cases are now out for 2.2 s and 5.1 s.

**Tests.** `TestAnotherSpareIsFilledBesideOneThatHangs`, `TestAnActiveThatCanFillNoSpareIsReplaced` and `TestStuckFillPolicy`. `TestAFillThatIsOnlySlowIsLeftAlone` and `TestFillsThatSeemStuckAreKeptAndDisturbedEverLess` guard slow fills.

**Cost.** If one step of such a fill takes over 2 s, a needless second one shares its source. Reports have a new named field, which older nodes ignore, so the fix works once the active, the controller and any relay between them have it.

## While the partition serves

That fix left a partition that still served a copy short, for as long as its fill hung. Its active now reports that too, after 5 s, and the same remedies follow (`controller/hung.go`). So does one whose drain waits for a fill. They need more evidence:

- The fill may be waiting for its turn. So it counts only if every fill that heals into that node stands still.
- The active is replaced only once it gets nothing through to two nodes, and is then shunned, or it would take the role back at once.

We had guessed that a new active would be enough. But a refill outlasts epochs, and one that trickled from the old active kept the new one from sending. It is now broken off if its source is shunned and no longer the active.

**Tests.** `TestAPartitionThatServesDoesNotWaitForAFillThatHangs` was the known issue's case. `TestAnActiveThatServesButCanFillNoSpareIsReplaced`, `TestADrainDoesNotWaitForAFillThatHangs`, `TestHungFillPolicy`, and as a guard `TestAFillThatIsOnlySlowGetsNoRivalWhileItsPartitionServes`. All are simulated.

**Cost.** A step of over 5 s, or as long a wait behind moves from the same source, starts a needless second fill. A controller of v0.5.0 does nothing about these reports.

**What is left.** A partition whose only live copy cannot send its data stays out, since no other node has it. With no spare node, nothing shows which end is at fault, and the partition stays short. A fill for a rebalance is not watched, and one for a drain only while its node fetches no older history.
