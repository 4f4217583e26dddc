# A large cluster stayed without a controller

**Found by** flat-out load on a thousand nodes.

**How it showed.** After a change of controller none was elected, every permit ended, and nothing served eight minutes later.

**Cause.** With no controller, each of a hundred voters stood for election and polled all the others, and each node searched for the rest. All of that took new encrypted connections, and on starved machines it left no room for any of it to succeed.

**Fix.** Above 16 voters they [take turns](../large-cluster-outage.md), which also gives the cost.

**Test.** `TestAStarvedFleetReplacesItsController`, `TestAStarvedFleetRecoversAfterAllItsPermitsHaveEnded` and `TestALargeClustersCouriersDialOnlyTheNodesThatTheyNeed`.
