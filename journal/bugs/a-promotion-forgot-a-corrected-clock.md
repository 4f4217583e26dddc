# A promotion forgot a corrected clock

**Found by** the author of the standby, by reading. An independent tester (a model) reproduced it.

**Symptom.** The primary's clocks were a minute ahead when its standby was made, and were then corrected. After a promotion `TIME` was 55 s ahead, and a new hold until 30 s from now was gone at once.

**Cause.** The standby kept the skew that it was created with. So its steady clock stayed a minute from the primary's, and from the times in its logs.

**Fix.** If a mark shows that the regions' wall clocks agree and their steady clocks do not, the standby takes the primary's skew, and its nodes step their steady clocks to fit. A standby keeps nothing by those. Until the next mark it allows for the larger of the two differences. This needs no format, but nodes of v0.5.0 do not step, so it is whole only once all of the standby's are upgraded.

**What remains.** Clocks that still disagree are not followed, and status warns of those. Drift since the last mark is allowed for only up to 100 ms, since nothing can measure it once the primary is lost.

**Test.** `TestAStandbyFollowsAPrimaryWhoseClocksWereCorrected`.

**Cost.** None.
