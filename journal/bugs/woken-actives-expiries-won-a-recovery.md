# A paused node's given-up copies won a recovery by expiring keys

**Found by** an independent tester of [the fix for a forgotten line](line-from-two-lines-behind.md) (a model).

**How it showed.** A node from two forgotten recoveries had only been paused, and woke with no peer up. The next recovery kept its copies, and erased acknowledged writes.

**Cause.** It still took itself for the active, and logged its keys' expiries at the present time. So its logs no longer ended before the recovery that had given them up.

**Fix.** A copy's answer gives the time of its last saved record.

**Test.** `TestAnAnswerEndsAtTheTimeOfTheLastSavedRecord`.

**Cost and limits.** A whole set that wakes together can save, and would still win. `recover` requires that the nodes which it gives up have stopped.
