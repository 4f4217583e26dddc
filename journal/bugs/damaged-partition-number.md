# A damaged partition number in the last batch blames the wrong partition

**Found by** an independent tester of disks (a model). It is open, and no fix has been tried.

**How it shows.** On a lone node, one bit flips in the partition number of the last write. Another partition stops, and the right one serves without that write.

**Cause.** `partitionsIn` (`storage/journal/torn.go`) trusts the number in the very item whose checksum failed. A fix would check that the item continues that partition's log, and doubt all copies if not.

**Test.** `e2e/known/damaged_partition_number.py`.
