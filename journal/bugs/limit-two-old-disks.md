# Two old disks pass for current ones

**Found by** reading the promises, which assume it away. [Floors](../floors.md) have since narrowed it to the last few seconds' writes, and to old disks on most voters. The argument below holds only for those: `TestKnownIssueTwoDisksFromAMomentAgoPassForCurrentOnes`.

**How it shows.** A set's three nodes stop. Two start from earlier images, and the partition serves without the later writes, and without an operator.
If the third comes back, it [sets them aside](old-disks-erased-the-current-one.md), and status says so. That takes one lost write which its disk knows to be saved, as it learns from the next, or the one after that: a [pile](../piles.md) does not see the sync of a record from before its row was opened. Fewer are kept as [a tail](last-writes-dropped-after-a-restart.md).

**Why it stays.** Take two runs. In one the power fails at the moment of the images, and the third node never returns. In the other, writes follow, and then the images are put back. No write touches the map, so every running node has the same bytes in both. P6 requires service in the first, and so there is service in the second.
The same holds for a majority of the voters and their map.

| Design | Why not |
|---|---|
| Wait for all three | [Built](../patches/wait-for-the-whole-set.patch). The case then held in two of its three seeds. But after a plain power cut, one node that stayed down stopped its partition, and `TestAPowerCutLeavesOnlyASmallTailAndStatusNamesItUntilItIsMoved` failed for that. It was not kept, since that takes one ordinary fault. Three old disks would pass all the same. |
| Record each write outside its set too | That is one more copy. |
| Wait for the third node if it is up | [Built](old-disks-outran-a-current-one.md). It cannot help while that node is away. |

## A third disk that comes back late

It [finds the loss](pruned-log-hid-a-loss.md) as long as the active lists a branch that began before its last saved change. It was erased if the partition had written past that sequence, and had then had 256 role changes and a trim. The pruned log could not tell it from a node that was only away.

Setting aside every copy that cannot tell was built, and undone. With no old disk it wrote an orphan too, and status said that changes had been given up.

**Fix.** Only a restart of the whole set can lose saved writes unasked, and its branch is tagged. While any node is down, or has only just returned, no trim prunes that branch or the one before. So the third disk finds exactly where the logs part.

**Test.** `TestTheThirdDiskSetsItsWritesAsideHoweverFarTwoOldOnesHaveOutgrownIt` fails without it in all three seeds. It replaces a known issue's case, which handed the copy a log that was pruned already.

**Cost.** After such a restart a failover log grows by one entry for each role change, until the missing node is back or removed. A node of v0.5.0 still prunes.
