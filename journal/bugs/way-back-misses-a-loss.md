# The way back did not notice Redis's losses

**Found by** a reading of the journal (by a model), and independent testers of the operator's tools (models).

**How it showed.** It exited with 0 after Redis had evicted 5,682 keys, had restarted from an old file while no change followed, or had done so while the way back was stopped. It also went over to a stranger at a former replica's address, and emptied that.

**Cause.** A loss showed only as a marker that went back, between two batches of one process.

**Fix.** See [the ledger](../way-back-ledger.md). It is checked at the start, on each new connection, every 2 s and at the end. The survey [keeps to one Redis](import-follows-another-server.md), and runs every second, so that it sees replicas come and be detached.

**Test.** `TestTheWayBackNoticesEveryLossInRedis`, `TestTheWayBackFollowsAFailoverButNoDetachedReplica` and `TestTheWayBackNoticesTheLossOfAShardThatItNeverWroteTo`.

**Cost.** One more round trip for each batch. The eviction of any key stops it, even of one that it does not follow. See also [forgotten evictions](way-back-misses-a-forgotten-eviction.md).

**A test that raced.** `TestTheWayBackFromASnapshot` restarted Redis as soon as it had a write, and required the next run to stop. Once in CI the restart came before that batch was accepted. No position
had passed the write, so the next run rightly sent it again. The test waits for a later batch first, and its assertions are unchanged.
