# `recover` erased the write that should have become a tail

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Two nodes started on disks that lacked the last acknowledged write, served, and were lost. `recover` kept the third's copy and cut the write off. It was in neither the cluster, an orphan nor a tail.

**Cause.** A restart from old disks counts as a change of active, so the write passed for abandoned. The new active made that cut by itself, and only followers' cuts were vetted.

**Fix.** That cut goes through the same vetting. The active writes the records to a tail before it begins its epoch.

**Test.** `TestAForcedRecoverySetsAsideWhatItCutsOff`.

**Cost.** Such a partition serves only once the tail is written, which needs room on the disk.
