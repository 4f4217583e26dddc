# A new standby overfilled its nodes

**Found by** an independent tester who followed up earlier leads (a model).

**Symptom.** The primary's six nodes were 84% full. Six equal nodes of its standby got 126% and 41%, and the mark stopped for good.

**Cause.** The standby's first plan knew only the sizes of database 0. The others were created afterwards, and placed by count.

**Fix.** A standby is created with all the primary's databases and their sizes, as a restore is, and is refused if they do not fit. That waits until all of the primary's partitions serve, since one that does not has no size.

**Databases that come into use later** were still placed by count. Four that grew while no shipper ran gave 126% and 41% again, and the mark stopped. Only the shipper sees both regions. So it now weighs the standby's plan by the primary's sizes, before it ships and every 5 s. If a node would pass its limit, it asks for the moves that a restore's packing gives, or logs that nothing fits. The same run then ended with all six nodes at 83%, none higher at any time, and a fresh mark after 5 s.

**Tests.** `TestANewStandbyIsLaidOutByTheSizesOfAllDatabases`, `TestAStandbyGetsTheLargestOfSeveralNewDatabasesFirst` and `TestAShipperMovesOnlyCopiesThatWouldOverfillANodeOfTheStandby`.

**Cost.** A shipper asks each region for one more status every 5 s. A partition that waits for a snapshot moves only once it is loaded.

**What is left.** An independent tester (a model) grew six databases under a running shipper until the primary was 90% full. The standby then needed swaps, and its controller refused each move, since that would first overfill its target. The shipper warned, and 28 s later the mark had stopped. `e2e/known/standby_needs_a_swap_and_overfills.py` shows the same on two nodes.

Two fixes have not been tried. The shipper could move databases while they are small, whenever the standby's fullest node is well above the primary's. Or, between equal regions, it could copy the primary's placement node for node.
