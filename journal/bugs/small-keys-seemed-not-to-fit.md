# A disk was judged too small for small keys that would fit

**Found by** an independent tester of disks (a model). It came with the fix for [a rebuild that filled a disk](rebuild-filled-a-disk.md).

**How it showed.** A node was refused the very copies that its disk had just held.

**Cause.** A snapshot was taken to be as large as its keys are in memory. For small keys that is about three times too much.

**Fix.** A store counts the bytes of its entries, without its tables and trees, which is a little more than a snapshot takes. Nodes report that, and placement goes by it.
So do the reserve that a node keeps on its own disk and the least history that a full disk keeps, or it would have refused writes to copies that placement had given it.

**Tests.** `TestADiskIsGivenTheSmallKeysThatFitOnIt`, `TestSnapshotBytesIsNearTheSizeOfASnapshot`.

**Cost.** With small keys, a full disk trims more history before it refuses writes. One addition for each entry that is made or freed, and one more number for each copy in a report. Not measured.
