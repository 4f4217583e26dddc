# A restore that was run again erased a copy with later writes

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A restore was interrupted, and a loaded partition took a write. One of its nodes was dropped, and both others came back empty. The next run loaded the partition anew, and the sound copy was refilled with no orphan.

**Cause.** The map knows only whether all partitions have served, so the empty members passed for ones that were never loaded. A copy was set aside only for a loss that the map knew of.

**Fix.** A copy is set aside for any loss that the two logs show. The partition is still loaded anew: a former member also has data when an active dies just after its load, so to wait for an operator then would stop restores at a single fault.

**Test.** `TestACopyIsSetAsideIfItsPartitionHasBeenLoadedAnew`. [Floors](../floors.md) have since ended the second load.

**Cost.** None.
