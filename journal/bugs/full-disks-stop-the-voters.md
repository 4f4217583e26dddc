# Full disks stopped the voters, and restarts made their file look damaged

**Found by** an independent tester of disks (a model).

**How it showed.** With under 8 MiB free, three nodes lost their controller after a few restarts, though each Raft file had used a quarter of its reserve. Apart from that, 15 rolling restarts made a sound Raft file count as damaged.

**Cause.** After 2 MiB of entries the file is written afresh, which takes a new reserve, and the node waited for that room instead of using the old one. The count of bytes was kept in memory and began at 0 in each run, so a node that restarted often never rewrote the file, and outgrew its reserve.

**Fix.** The file's own length decides when to rewrite it. If a rewrite that is only for size does not fit, the change is appended.

**Tests.** `TestVotersWithFullDisksGoOnInTheirReserve`, `TestRestartsDoNotLetTheFileOutgrowItsReserve`.

**Cost and limit.** On a full disk each write first tries the rewrite. One that had [used all its reserve](voter-used-up-its-reserve.md) still waited.
