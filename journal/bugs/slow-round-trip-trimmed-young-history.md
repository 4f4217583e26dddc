# A slow round trip made `history-age` trim young history

**Found by** the simulator, in seed 8000033 of `databases` at f51f7562.

**How it showed.** A node that had been cut off trimmed changes that were 1.2 s old, under a limit of 3 s. History should last for half of that.

**Cause.** A copy dates its records by its active's clock, and took the earliest time that a round trip allowed. One that the cut had held up put some copies' present a second back. Their old records then shared a segment with others' young ones, and the segment went once the estimate was right again.

**Fix.** The estimate moves only as far as it must to fit the round trip. That holds for heartbeats and for the message that starts a follower.

**Test.** `TestASlowHeartbeatDoesNotChangeTheAgesOfRecords` and `TestASlowStartDoesNotChangeTheAgesOfRecords`.

**Cost.** None.
