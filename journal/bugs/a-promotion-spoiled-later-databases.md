# A promotion made later databases look as if they had lost changes

**Symptom.** Found by reading. Take a backup of a promoted cluster, and later use a database for the first time. Bringing that backup forward to a moment in between would be refused, with "a recovery or a restore may have lost changes".

**Cause.** Every log's first branch after a promotion is lossy, even an empty log's. [Restores had the same flaw](restore-refuses-good-moments.md), and its exception knew only of restores.

**Fix.** `Map.BeganAfterLoss` also covers a database that the promotion's mark lacks. `TestADatabaseThatBeginsAfterAPromotionHasLostNothing` shows it. After `--accept-torn` there is no mark, so it goes by the failover log: the database's first record is from after the promotion. `TestAMomentBeforeTheFirstUseOfADatabaseAfterATornPromotion` shows that from end to end.
