# `baton up` advised removing the only copy

**Found by** an independent tester who followed up earlier leads (a model).

**Symptom.** After a rehearsed promotion, the first region's folders were emptied, as the manual says. `baton up` then advised removing the folder that held the promoted cluster.

**Cause.** It looked only at the first region's folders, and waited for that region before it started the second.

**Fix.** It starts both regions and their shippers together, so the empty one becomes the standby.

**Test.** `TestUpMakesTheEmptiedFirstRegionAStandby`.

**Cost.** None.
