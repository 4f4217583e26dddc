# A new standby overfilled its nodes

**Found by** an independent tester who followed up earlier leads (a model).

**Symptom.** The primary's six nodes were 84% full. Six equal nodes of its standby got 126% and 41%, and the mark stopped for good.

**Cause.** The standby's first plan knew only the sizes of database 0. The others were created afterwards, and placed by count.

**Fix.** A standby is created with all the primary's databases and their sizes, as a restore is, and is refused if they do not fit. That waits until all of the primary's partitions serve, since one that does not has no size. Databases that come into use later are still placed in turn, and moved as they grow. Four that had grown while no shipper ran overfilled the standby in the same way, so a shipper creates the largest first. That spreads them, but does not check that they fit.

**Test.** `TestANewStandbyIsLaidOutByTheSizesOfAllDatabases` and `TestAStandbyGetsTheLargestOfSeveralNewDatabasesFirst`.

**Cost.** None.
