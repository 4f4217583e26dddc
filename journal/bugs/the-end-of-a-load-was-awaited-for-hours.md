# The end of a load was awaited for hours

**Found by** an independent tester of the standby (a model), by reading.

**How it showed.** If the network silently dropped a shipper's connection as a snapshot of 4 GB ended, the standby stayed loading for over eight hours.

**Cause.** The last request was allowed a second for each 128 KiB of the whole snapshot, for its sync. But a node writes each block straight to its disk.

**Fix.** That request is timed by its own bytes, like the others. A node that is slower than that still finishes the load, and the shipper finds it done.

**Test.** `TestTheEndOfALoadIsAwaitedNoLongerForALargeSnapshot`.

**Cost.** None.
