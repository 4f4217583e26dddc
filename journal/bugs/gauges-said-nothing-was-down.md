# With a majority dead, the metrics counted nothing as down

**Found by** an independent tester who built a shop on Baton (a model).

**How it showed.** With two of three nodes killed at once, status had all 16 partitions down, and the same node gave 0 for `baton_cluster_partitions_down`.

**Cause.** The gauges count from the map, which cannot change without a controller.

**Fix.** A node that knows of no controller leaves them out. `BatonNoController` is the alert for that state.

**Test.** `TestANodeWithNoControllerDoesNotSayThatNothingIsDown`.

**Cost.** None.
