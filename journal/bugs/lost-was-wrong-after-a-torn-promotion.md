# `baton lost` was wrong after a torn promotion

**Found by** an independent tester of the standby (a model).

**Symptom.** After `promote --accept-torn`, 505 of 4,788 acknowledged keys were neither kept nor listed, and 478 were both. It exited with 0.

**Cause.** It judged a transaction by its home's record alone, which is right only if all logs were cut at one moment.

**Fix.** It judges each lender's part. One that the lender had not taken by the fork is finished only if the successor has both the loan and the debt, unsettled. One is listed from its home only if its loan is still open at the end of the lender's log.

**Test.** `TestEachWriteIsKeptOrListedOnceAfterATornPromotion`.

**Cost.** None.
