# A second slow node hid the first

**Found by** an independent tester of large clusters (a model), at 4f054195.

**How it showed.** Of nine nodes, two that share partitions got syncs of 200 ms. Neither stayed slow in the map. The median write took 351 ms, and status was healthy. In the simulator, two nodes that kept pausing hid each other too.

**Cause.** A node compared a peer with the median of its peers in other zones. There are often only one or two, and the median took the higher.

**Fix.** The node's own syncs count beside theirs, and the lower median is taken. So do its own pauses, against a peer whose pauses explain its delay. They count for at least the shortest round trip, so that distance is not taken for slowness.

**Test.** `TestRolesSettleWithTwoSlowNodes` failed in all eight cases. In the tester's script the median write now takes 1 ms.

**Left.** A node has no measure of its own network, so by our reading two slow networks can still hide each other from a node with only two or three peers.
