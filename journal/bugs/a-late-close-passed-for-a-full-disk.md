# A snapshot that was closed late passed for a full disk

**Found by** a developer (a model), when `TestSlowReadersOfOldSnapshotsDoNotFillTheDisk` failed on busy cores.

**How it showed.** A write got `OOM` about 0.34 s after the node had taken a replaced snapshot from its readers. With twelve runs at once on four cores, 12 of 60 failed, in v0.5.0 too.

**Cause.** Files are closed on another thread, and the node measured its disk 20 ms later. If the file was still open, its room counted neither as kept nor as free until the next round, a second later.

**Fix.** The node waits for the room to show, for up to a second, before it measures.

**Test.** `TestTheRoomOfAReplacedSnapshotCountsThoughItIsClosedLate`. Under the same load, 0 of 60 runs of the first test failed.

**Cost.** None.
