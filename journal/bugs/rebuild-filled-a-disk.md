# A rebuild filled a disk, and stopped writes that had been working

**Found by** a developer (a model), trying a case that no tester had.

**How it showed.** Three nodes held 300 MB. One died, and a node with a 700 MB disk took its place. The rebuild brought that disk to its limit, and from then on every partition answered `OOM`. With a 450 MB disk it used up the reserve too, and the node could write neither a snapshot nor a checkpoint.

**Cause.** The plan knew each node's memory, and nothing of its disk. A copy's limit applies to its whole partition, so a copy too many does more harm than a copy too few.

**Fix.** Each node reports how much of its disk its copies could take: what is free, and what its snapshots and history take now. `placement.Fit` treats that as it does memory. Copies that do not fit go elsewhere, or the partition stays short and status says why. Nothing is taken from a node that has it. Nor from a starved one, which a first version dropped from the plan for good, as an independent tester (a model) found.

Stopping a fill at the limit was rejected. A node that restarts in a full cluster must be able to catch up, or it never hears of the deletes that would free it.

**Tests.** `TestARebuildLeavesADiskItsReserve`, `TestAStarvedNodeGetsItsRolesBackThoughTheDataHasGrown`.

**Cost and limits.** Reports carry one more field. At first the estimate went by the keys' size in memory, which [left disks out](small-keys-seemed-not-to-fit.md). Sizes are not reported while they are under a 200th of both the memory and the disk of the nodes that hold them. History that `hold-history` keeps is counted as if it could go. A partition that cannot serve without the copy takes it in any case.
