# A returning node's old cache gave database 0 `OOM`

**Found by** an independent tester of nodes (a model). While a node was away, database 0 grew by 250 MiB into the room of a full cache. The node returned, and reached 601 to 616 of its 512 MiB. For 0.8 s, small writes to database 0 got `OOM`.

**Cause.** It loaded the cache at its old size, and caught up database 0 before it had replayed the cache's evictions. Fills waited only for the caches whose sets had the node.

**Fix** (`replica/replication/room.go`). An old cache's fill goes first. Other fills wait while a cache is still to be loaded, and while the node lacks room and an old cache's fill is moving. A fill that its partition needs before it can serve waits for neither.

The tester's script then held in three runs of three, one with a freeze, and the node reached 406 to 439 MiB.

**Test.** `TestAReturningNodesCacheShrinksBeforeItsOtherDataGrows`, which failed without the fix.

**Cost.** After a restart of a node with a cache, its other copies are filled only once that is loaded, however much room it has.

**What it leaves.** A copy that is under 4,096 records behind catches up on its link, and does not wait. This was read, and not run.
