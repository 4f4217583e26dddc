# A live import ended when one node's disk was filled

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Another program filled the disk of one node of four. The cluster took writes again after 3 s, but the import had exited with 1, and had to start again from nothing.

**Cause.** A write that is refused has its keys copied whole, and a copy that was refused ended the import.

**Fix.** A copy that is refused for a full disk is tried again each second, for the five minutes that a partition may be out.
Another tester (a model) found that a large key was missing meanwhile, since its `DEL` had passed and its parts had not. A flush of the source then left no copy. The `DEL` is in one transaction with the first part, unless that has about 8 MiB or more.
A review and an independent tester of the operator's tools (models) found that a refusal could then leave that transaction open. The next try ended the import, or every later copy was only queued and it exited with 0. The queue is drained only between transactions.

**What remains.** A load still ends at once. It sends a large key in parts without waiting, so a later part may have been taken where an earlier one was refused.

**Test.** `TestALiveImportWaitsForAFullDisk`, `TestARefusedCopyLeavesNoTransactionOpen`.

**Cost.** An import into a cluster whose disks are too small fails five minutes later, after a warning.
