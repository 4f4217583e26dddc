# A promotion erased the records past its mark

**Found by** a reading of every place that cuts a log (by a model).

**How it showed.** A shipper died between sending records and committing their mark. The promotion cut them off. The primary had acknowledged them, and if it was destroyed they were nowhere.

**Cause.** That cut did not pass the vetting, since `baton lost` was taken to have them.

**Fix.** It shares `Copy.abandon` with a forced recovery's cut, so the active first writes a tail. Tails now have threads of their own and take no snapshot, or a promotion could wait for a long one.

**Test.** `TestAPromotionSetsTheRecordsPastItsMarkAside`.

**A mistake in that fix.** An independent tester (a model) found up to 17 keys in the tails that the new primary had. They were lenders' parts of transactions whose commit and loan were both within the mark, which the cluster finishes. The tail now notes those, and `baton orphans` leaves them out, as `baton lost` does (`TestAPromotionsTailLeavesOutThePartsThatTheClusterFinishes`).

**Cost.** With such records in all of 1,024 partitions, on four nodes that shared four cores, all served after 1.51 s. Without the fix that took 0.46 s (one run each). The tails had 35,902 changes.

**What is left.** With no room for the file, the active logs an error and serves all the same. At first it waited, but that kept a promoted partition out for changes that the operator had already given up (`TestAPromotionServesThoughItsTailHasNoRoom`). Only the active writes one, so records that had not reached it are not kept. A tail can have part of a transaction across partitions.
