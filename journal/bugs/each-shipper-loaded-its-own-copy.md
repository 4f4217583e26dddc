# Each shipper loaded its own copy

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Three shippers loaded a database of 880 MiB. The standby's node, with a limit of 1,024 MiB, reached 2,834.

**Cause.** The active built a copy for each, and chose one only at the end.

**Fix.** It builds one at a time, and says so to a shipper that asks where it stands. Others leave that partition alone, and go on with the rest. The tester's run then peaked at 1,022 MiB.

A first version let the waiting shipper move that partition's hold on history up to its own marks, past the snapshot on its way. Another tester (a model) saw that by reading.

**Tests.** `TestALoadingStandbyBuildsOneSnapshotAtATime` and `TestAShipperLeavesTheHoldOfAPartitionThatAnotherIsLoading`.

**Cost.** A shipper that freezes holds its partitions up for a minute. One of v0.5.0 starts its round again when it is refused.
