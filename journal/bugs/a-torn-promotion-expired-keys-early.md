# A promotion without a mark expired keys early

**Symptom.** Found by reading. After `baton promote --accept-torn`, a standby whose clock was a minute ahead freed held seats a minute early.

**Cause.** Only a mark compared the two regions' clocks. A standby that had only loaded had no comparison, and one that gave up its mark, to load or in a forced recovery, forgot it.

**Fix.** The comparison outlives the mark. While a standby loads, the shipper sends the primary's time before each round, so no data arrives without one.

**Not chosen.** Starting each partition at its log's last time needs no comparison. But time would be late by the whole outage, and by a different amount in each partition.

**Tests.** `TestAPromotionWithoutAMarkKnowsHowFarTheClockIsAhead`, `TestALoadingStandbyGetsThePrimarysTimeBeforeAnyData` and `TestTimeAfterAPromotionIsNeverAheadOfThePrimarys`.
