# A node that had no clock yet gave the token 0

**Found by** an independent tester of streams (a model), at 4f054195.

**How it showed.** A consumer with no name started while its seed restarted, and had the token 0 for its whole run. A sink that checks tokens would ignore all of it.

**Cause.** A node has its map some 15 ms before it has the cluster's clock. `CHANGES.INFO` waited only for the map.

**Fix.** It waits for both.

**The same mistake.** A reading of the clock's other users found two more:

- In that moment `TIME` took the map's skew off the wall clock, which never had it. After the clocks had been corrected by an hour, it was an hour off.
- `BATON RESUME` could note a backup's mark at the time 0. Such a node now ignores the pause, so the backup tries again. This one was only read, and has no test.

**Tests.** `TestANodeThatHasJustStartedGivesNoTokenOfZero` and `TestANodeThatHasJustStartedTellsTheTimeAfterTheClocksWereCorrected`.
