# A shipper took a failover for a recovery, and exited

**Found by** an independent tester of the operator's tools (a model). No release has it.

**How it showed.** A standby was reloading while no mark could be taken, and a node of the primary failed. Both shippers exited, and advised promoting the standby or wiping it.

**Cause.** A primary whose epoch is below a standby's log has been recovered from old disks. The shipper read that epoch from the status of its last mark, which was older than a snapshot that it had loaded since.

**Fix.** It asks for a status first. A lower epoch counts only if the partition serves in it, since the node that answers may be behind.

**Test.** `TestAShipperJudgesARecoveryOnlyByThePrimarysPresentEpoch`.

**Cost.** One more status for each round of snapshots.
