# A node that was out of descriptors was never replaced

**Found by** an independent tester of disks (a model).

**How it showed.** One node of four had its limit on open files lowered under load. Once its journal was full, writes were left in doubt, and after 40 s no copy had been rebuilt. A node that ran out while it loaded exited.

**Cause.** [Its checkpoint waited for a descriptor](no-descriptor-stopped-the-node.md), but its syncs stayed quick, so it looked well whenever it had no role. And only opening a file to write it waited.

**Fix.** The wait counts as a sync's delay in its heartbeats. So it is a slow disk: it loses its roles before its journal fills, and gets stand-ins after `rebuild-after`. If all nodes run out together, none is slow. Loading waits for descriptors too.

A consumer's snapshot with a layer has two files, and [was counted](snapshot-readers-used-up-descriptors.md) as one. It now counts as two.

**Tests.** `TestANodeThatIsOutOfDescriptorsIsReplaced`, `TestANodeThatRunsOutOfDescriptorsWhileItLoadsWaits` and `TestALayeredSnapshotCountsAsTwoDescriptors`. In the tester's case no write got an error, and every copy was rebuilt, in one run.

**Cost.** Half as many layered snapshots are read at once under a low limit. A node whose limit is too low to load at all logs that and waits, where it exited.
