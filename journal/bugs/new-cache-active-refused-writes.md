# A cache's new active refused writes until its first tick

**Found by** sixteen clients that wrote to an `allkeys-lfu` cache while nodes were killed and frozen. Three of 60,708 commands got `OOM ... This database is at its limit`. It was never released.

**Cause.** An active may serve as soon as its epoch opens, before its first tick. The opening told it the database's limit, and only the tick told it the policy. In between it was a full database that evicts nothing.

**Fix.** `noteLimits`, which both call, notes the policy too.

**Test.** `TestACachesNewActiveEvictsBeforeItsFirstTick`. Simulated failovers and moves under load did not hit the gap.
