# `FAILOVER` on the source picked the import as its new primary

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** During a live import, `FAILOVER` without `TO` made the source a replica of port 0. It took no write until `FAILOVER ABORT`.

**Cause.** That command takes the first replica that has acknowledged the whole stream, and the import did so like any replica.

**Fix.** It acknowledges one byte less. A source that is shutting down waits for the same acknowledgement, and says so in `INFO`, so then the import gives it.

**What remains.** A primary whose stream is still at offset 0 takes any replica for caught up. With no other replica, `FAILOVER` waits for its `TIMEOUT`, where it would have been refused.

**Test.** `TestTheSourceDoesNotFailOverToTheImport`.

**Cost.** A shutdown of the source waits up to 0.7 s for the import, by its timers. Not measured.
