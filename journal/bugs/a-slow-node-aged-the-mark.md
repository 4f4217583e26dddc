# One slow node aged a standby's mark

**Found by** the author of the standby. An independent study (a model) found the cause.

**Symptom.** With one node 80 ms from the shipper, the mark's median age was 2.9 s, against 0.5 s.

**Cause.** Each mark's first try allowed a pause of 25 ms, failed, and then backed off.

**Fix.** The first try allows as long as the last few pauses took. The study measured a median age of 0.83 s with that.

**What remains.** A partition that is out still stops all marks.

- **In the primary.** Take two runs in which all of partition A's nodes stop just after a mark. In the first, a client has just written x to A, and for that reason then writes y to B. In the second it writes only y. Every running node is the same in both. A mark with y and with A as of the last mark is right in the second, and in the first has an effect without its cause. So it can have no write that began after the last mark.
- **In the standby.** A's disks there end before the new mark. If the primary is then lost, nothing can bring A up to it, while the other partitions would have saved records that they can no longer cut. To load A again on other nodes [has not been tried](../second-reading-of-open-bugs.md).

**Test.** `TestAMarksFirstTryAllowsForANodeThatWasSlowBefore`.

**Cost.** Writes wait for the slowest node at every mark. In that study their p99 rose from 52 to 81 ms.
