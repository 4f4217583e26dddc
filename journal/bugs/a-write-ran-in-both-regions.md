# A write ran in both regions, and was listed as lost

**Found by** an independent tester of the standby (a model).

**Symptom.** A write that was in flight at a promotion had run on the old primary, after the mark. The gateway resent it, and it ran on the new one too. `baton lost` listed it, so replaying the list applied it twice. Under load that happened in 6 of 13 promotions.

**Cause.** The standby has the request ids as of the mark, and ran an id's next number.

**Fix.** A promoted partition closes the ids from before the promotion, with ordinary records. The resend is answered `UNKNOWN`, as it already was when an earlier write of its id had been lost. Writes that had not been sent go on under a new id.

**Not chosen.** `lost` could compare ids and numbers with the successor's log. But the old region may be away for longer than that history lasts, and then nothing could tell.

**Test.** `TestAWriteThatIsResentAfterAPromotionDoesNotRunInBothRegions`, and `TestEachWriteIsKeptOrListedOnceThroughPromotionsAndFailBacks` under faults.

**Cost.** A write that is in flight at a promotion, and not before the mark, gets `UNKNOWN`. Some used to succeed.
