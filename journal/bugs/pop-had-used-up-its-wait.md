# A pop had used up its wait for the rest of its pipeline

**Found by** a reading of the code (by a model).

**How it showed.** A `BLPOP` came to a replica just before that became the active, and blocked. When the partition moved again, the pop got `MOVED` while its client was still sending, so the rest of its pipeline could not be taken into account.

**Cause.** An operation waits up to 100 ms for the rest of its pipeline, and kept the time at which it first did so.

**Fix.** Any verdict but a redirect ends that wait, so each redirect has its own.

**Test.** `TestAPopThatSawItsPartitionComeAwaitsItsPipelineWhenItLeaves`.
