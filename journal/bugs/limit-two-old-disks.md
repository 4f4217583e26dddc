# Two old disks pass for current ones

**Found by** reading the promises, which assume it away. [Floors](../floors.md) have since narrowed it to the last few seconds' writes, and to old disks on most voters. The argument below holds only for those: `TestKnownIssueTwoDisksFromAMomentAgoPassForCurrentOnes`.

**How it shows.** A set's three nodes stop. Two start from earlier images, and the partition serves without the later writes, and without an operator.
If the third comes back, it [sets them aside](old-disks-erased-the-current-one.md), and status says so. That takes one lost write which its disk knows to be saved, as it learns from the next, or the one after that: a [pile](../piles.md) does not see the sync of a record from before its row was opened. Fewer are kept as [a tail](last-writes-dropped-after-a-restart.md).

**Why it stays.** Take two runs. In one the power fails at the moment of the images, and the third node never returns. In the other, writes follow, and then the images are put back. No write touches the map, so every running node has the same bytes in both. P6 requires service in the first, and so there is service in the second.
The same holds for a majority of the voters and their map.

| Design | Why not |
|---|---|
| Wait for all three | One node that a power cut kills would stop its partitions until an operator came, and three old disks would pass all the same. |
| Record each write outside its set too | That is one more copy. |
| Wait for the third node if it is up | [Built](old-disks-outran-a-current-one.md). It cannot help while that node is away. |

## A third disk that comes back late

It [finds the loss](pruned-log-hid-a-loss.md) as long as the active lists a branch that began before its last saved change. It is erased if the partition has written past that sequence, and has then had 256 role changes and a trim.

It cannot tell. In one run the others lose its last 1,000 writes and take 2,000 more. In another they lose nothing, and take 1,000 that leave the same keys. After the trim, both runs list branches at the same sequences, and the third disk is the same.

Setting aside every copy that cannot tell was built, and saved all 1,000 writes on real processes. But with no old disk it wrote an orphan too, and status said that changes had been given up.
That brings back [an earlier bug](orphans-listed-writes-that-were-kept.md) for a node that was only away, and keeps its deleted values past `history-age`. It was undone, since that takes one fault, and this loss takes two bad disks besides.
