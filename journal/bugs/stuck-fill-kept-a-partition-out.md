# A fill that hung kept a partition out beside healthy nodes

**Found by** an independent tester of the core (a model).

**How it showed.** With `--min-copies 3`, one node of five was killed. On another, the folder's syncs hung, or large packets were dropped. Up to 8 partitions took no write until the test ended, after 25 s.

**Cause.** The controller counted on a pending copy however long its fill took, and an active reported no stall for a copy that was being filled.

**Fix.** An active that cannot save without fills reports when none has advanced for 2 s. The controller fills a further spare, then tries another active, and so on, with twice the wait each time. It breaks no fill off. A member whose own fill is stuck is dropped if the set can do without it. The tester's cases are now out for 2.2 s and 5.1 s.

**Tests.** `TestAnotherSpareIsFilledBesideOneThatHangs`, `TestAnActiveThatCanFillNoSpareIsReplaced` and `TestStuckFillPolicy`. `TestAFillThatIsOnlySlowIsLeftAlone` and `TestFillsThatSeemStuckAreKeptAndDisturbedEverLess` guard slow fills.

**Cost.** If one step of such a fill takes over 2 s, a needless second one shares its source. Reports have a new named field, which older nodes ignore, so the fix works once the active, the controller and any relay between them have it.

**What is left.** A partition whose only live copy cannot send its data stays out. One that still serves goes on waiting for a fill that hangs, with a copy too few.
