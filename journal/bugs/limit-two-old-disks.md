# Two old disks pass for current ones

**Found by** reading the promises, which assume it away. It is open: `TestKnownIssueTwoOldDisksLoseAWriteWithoutAWord`.

**How it shows.** A set's three nodes stop. Two start from earlier images, and the partition serves without the later writes, and without an operator.
If the third comes back, it [sets them aside](old-disks-erased-the-current-one.md), and status says so. That takes one lost write which its disk knows to be saved, as it learns from the next.
It also takes a branch that both logs still have: an independent tester (a model) got no orphan after 280 role changes and a trim. Every copy that has been away so long looks the same.

**Why it stays.** Take two runs. In one the power fails at the moment of the images, and the third node never returns. In the other, writes follow, and then the images are put back. No write touches the map, so every running node has the same bytes in both. P6 requires service in the first, and so there is service in the second.
The same holds for a majority of the voters and their map.

| Design | Why not |
|---|---|
| Wait for all three | One node that a power cut kills would stop its partitions until an operator came, and three old disks would pass all the same. |
| Record each write outside its set too | That is one more copy. |
| Wait for the third node if it is up | [Built](old-disks-outran-a-current-one.md). It cannot help while that node is away. |
