# A promotion forgot a corrected clock

**Found by** the author of the standby, by reading. Two independent testers (models) reproduced it, and found two more ways.

**Symptom.** One region's clocks were a minute off when the standby was made, and were then corrected. After a promotion `TIME` was up to a minute ahead, and two shoppers won the same seat with `SET NX EXAT`. With the standby's clocks still behind, a consumer's next run got a lower token, so its sink ignored it.

**Cause.** A promoted partition went on from the primary's time. But the standby's skew and its nodes' steady clocks, which give times of day and tokens, knew nothing of that time.

**Fix.** If two marks in a row show the steady clocks over a second apart, the standby puts the difference into its skew, and its nodes step their steady clocks to the primary's time. A standby keeps nothing by those. Until the next mark it allows for the larger difference. Times of day follow the standby's own machines, and status warns if those disagree with the primary's. This needs no format: it waits until all the nodes that are up report that they would step, which those of v0.5.0 do not.

The first try only copied the primary's skew once the wall clocks agreed. That left the tokens, and clocks that are corrected after the promotion.

**What remains.** Drift since the last mark is allowed for only up to 100 ms, since nothing can measure it once the primary is lost.

**Test.** `TestAStandbyFollowsAPrimaryWhoseClocksWereCorrected` and `TestAStandbyStepsOnceToThePrimarysTime`.

**Cost.** None.
