# One slow node aged a standby's mark

**Found by** the author of the standby. An independent study (a model) found the cause.

**Symptom.** With one node 80 ms from the shipper, the mark's median age was 2.9 s, against 0.5 s.

**Cause.** Each mark's first try allowed a pause of 25 ms, failed, and then backed off.

**Fix.** The first try allows as long as the last few pauses took. The study measured a median age of 0.83 s with that.

**What remains.** A partition that is out still stops all marks. In the primary, its writes since the last mark cannot be read, and a mark without them would keep later writes that may depend on them. In the standby, its members cannot hold the mark. Marking only the other partitions would give up the promise of one moment.

**Test.** `TestAMarksFirstTryAllowsForANodeThatWasSlowBefore`.

**Cost.** Writes wait for the slowest node at every mark. In that study their p99 rose from 52 to 81 ms.
