# A process with its state in memory answered from part of it

**Found by** a reading of the journal (by a model).

**How it showed.** A second fraud scorer joined, and listed 0 of its 42,300 holds with status 200, while the first had stopped answering for them.

**Cause.** A claim alone made a process the owner.

**Fix.** A process builds a partition as a standby, and claims it only then. `OwnsPartition` is false until the caller has come back to `Poll` with the partition built, also after a later rollback.

**Test.** `TestAProcessInMemoryOwnsOnlyWhatItHasBuilt`. `TestAStandbyTakesOverFromWhereItIs` polls its second process while it waits for that to own something.

**Cost.** A joiner takes its share later, and builds it in a standby's smaller batches. Not measured.
