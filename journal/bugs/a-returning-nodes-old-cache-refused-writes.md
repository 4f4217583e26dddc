# A returning node's old cache gave database 0 `OOM`

**Found by** an independent tester of nodes (a model). While a node was away, database 0 grew by 250 MiB into the room of a full cache. The node returned, and reached 601 to 616 of its 512 MiB. For 0.8 s, small writes to database 0 got `OOM`.

**Cause.** It loaded the cache at its old size, and caught up database 0 before it had replayed the cache's evictions. Fills waited only for the caches whose sets had the node.

**Fix** (`replica/replication/room.go`). An old cache's fill goes first. Other fills wait while a cache is still to be loaded, and while the node lacks room and an old cache's fill is moving. A fill that its partition needs before it can serve waits for neither.

The tester's script then held in three runs of three, one with a freeze, and the node reached 406 to 439 MiB.

**The same without a cache.** A second tester (a model) emptied database 1 with `DEL` while the node was away. It then reached 662 and 723 MiB. So a fill that lacks room also waits while another has made its copy smaller and is still moving. Any database above 0 is loaded before other fills begin, and its records are fetched first.

**Tests.** `TestAReturningNodesCacheShrinksBeforeItsOtherDataGrows` and `TestAReturningNodeReplaysDeletesBeforeItsOtherDataGrows`. Each failed without its fix.

**Cost.** After a restart, a node's copies are filled only once its databases above 0 are loaded, however much room it has.

**What it leaves.** These were read, and not run. A copy that is under 4,096 records behind catches up on its link, and does not wait. Nothing waits for a database that is no cache if its deletes are still to come, or have been trimmed.
