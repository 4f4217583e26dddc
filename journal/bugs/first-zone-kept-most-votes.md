# The first zone kept most votes, and its loss stopped every partition

**Found by** an independent tester of large clusters (a model).

**How it showed.** A cluster of three grew one zone at a time to 51 nodes in each. The votes stayed 51, 49 and 1. When the first zone was lost, 102 of 153 nodes were up, and no partition took a write.

**Cause.** Zones and machines were compared only when a vote was free, which none is past 101 nodes. So a zone that had been away never got its votes back either, and without zones one machine could keep a majority.

**Fix.** A zone with two votes more than another that has a candidate gives one up, and so does a machine within its zone. The vote moves in the two steps that already replace a voter that stays away. That happens only while every voter is up, since taking a live vote from a bare majority would stop the cluster. The excused node used to get its vote back first, which would have undone each step. It now yields the last vote to a better-placed node.

**Test.** `TestAClusterThatGrowsOnePlaceAtATimeOutlivesTheFirst`, by zones and by machines.

**Cost.** The controller compares its voters and candidates whenever it has nothing else to do, not timed. In the simulator the 17 votes had moved within 4 s of the last zone's start. Zones of very unequal size can still leave one with a majority, as they do below 101 nodes.
