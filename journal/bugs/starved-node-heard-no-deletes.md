# Deleting keys did not bring a starved node back

**Found by** an independent tester of the fixes for full disks (a model). It came with [the failover of a full disk](one-full-disk-stopped-reads.md).

**How it showed.** Another program took the free room of one of three disks, once. Every key was deleted. A minute later that node still held them all, and every partition was a copy short.

**Cause.** The node was in no set, so it heard of no deletes. It stayed in the plan, so it kept its copies, and those kept its disk full.

**Fix.** The controller compares the sizes of such a node's copies with the actives'. Once what is left would fit on its disk, by the rule for any new copy, or over half has been deleted, the map says that the node sheds. It then removes each copy whose members all run, unless it is a donor, and is refilled once its disk is below the limit (`partition/shed.go`). Two more things were needed.

- A removal writes an empty snapshot, and that disk has no byte left. So the `spare` file now exists without `history-age` too, with one block for each partition.
- The first version refilled the node from the active's log, which replayed the deleted keys. That filled the disk again, for ever. So each active takes one snapshot when a node begins to shed.

The comparison at first used the sizes that nodes report for placement, which leave out small changes. So with little data a node shed though nothing had been deleted, as an independent tester (a model) found. Nodes that share a partition with it now report exact sizes, and say so, and the controller waits for those.

**Rejected.** Removing the copies of every starved node. If nothing was deleted they would not fit again, and a program that keeps writing would take their room.

**Tests.** `TestAStarvedNodeComesBackOnceTheKeysThatAreLeftFit`, `TestDeletingKeysBringsAStarvedNodeBack`, `TestAStarvedNodeKeepsItsCopiesIfNothingIsDeleted`.

**Cost and limits.** A folder takes 4 KiB more for each partition, allocated and not written. The map and the reports each have one more optional field. A shed copy can no longer help a forced recovery. At first only the half counted, so a node stayed out although two fifths had been deleted and the rest fitted.

That rule keeps half a journal more free than the disk's limit does. So with a journal of 128 MiB and 345 MiB of keys left, a node whose files had taken 734 MiB returned, and three with 684 to 726 stayed out, though by our sums the keys would just have fitted. That stays open, since a node that sheds too soon loses its copies for nothing. `e2e/known/starved_node_needs_half_deleted.py` deletes a third, to be clear of that edge.

We also tried shedding as soon as the snapshots that are left would fit, with no room for history. That case still failed, so we took it out. The plan gives a disk no copy without that room either, so both rules would have to give up the margin that keeps a refilled node from being full at once.
