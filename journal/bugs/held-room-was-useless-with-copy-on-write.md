# On a full file system that copies on write, a deleted value outlasted `history-age`

**Found by** a reading of the manual (by a model).

**How it showed.** Three simulated disks filled after a delete. At the end of the age, the value was in all three snapshots. If they filled first, the `DEL` got `UNKNOWN`.

**Cause.** The node [holds room](overdue-on-a-full-disk.md) in files, and writes inside those on a full disk. Such a file system needs free room for that too. So the node waited for room, while it held enough.

**Fix.** When an overwrite finds no room, in those files or in the journal, the pool removes its unused files. It holds room again once the disk has twice as much free.

**Test.** `TestADeletedValueLeavesFullDisksThatCopyOnWrite`. It has not run on a real btrfs or ZFS. One that compresses, or keeps snapshots of the folder, may free nothing.

**Cost.** None on other file systems. A program that takes each byte as it is freed [gets that room too](limit-deleted-values-out-of-reach.md).
