# A long transaction got null from `EXEC`, though no watched key had changed

**Found by** an independent tester of the core (a model).

**How it showed.** A direct client watched a key that nobody wrote, and sent a `MULTI` of 300 commands on a key that other transactions borrowed. 85 to 171 of 300 gave null.

**Cause.** A long job runs on another thread, and may be undone there to run again. The connection ended its watches as soon as the job had left, so it answered null in place of any second run.

**Fix.** The watches last until the `EXEC` is answered, and each run checks them.

**Tests.** `TestALongTransactionThatRunsAgainKeepsItsWatches` and `TestAJobTakesItsWatchesToAnotherThread`. The tester's case now gives no null in 300.

**Cost.** None.
