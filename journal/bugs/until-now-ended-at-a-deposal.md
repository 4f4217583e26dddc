# `--until now` ended without a partition that it had just lost

**Found by** an independent tester of clients and connectors (a model).

**How it showed.** A partition went down while a name's only process was reading it, and `baton recover` brought it back. The run exited with 0, and had delivered 3,722 of 30,000 keys.

**Cause.** A loss deposes the owner, which claims again at its next heartbeat. In between it followed no such partition, and so counted as caught up.

**Fix.** A process has caught up only if it follows every partition that the member list gives it.

**Test.** `TestUntilNowWaitsForAPartitionThatALossTookAway`.

**Cost.** None.
