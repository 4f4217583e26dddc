# An entry of a lent Redis stream was idle as soon as it was delivered

**Found by** an independent tester of the core (a model).

**How it showed.** Disks stalled for a second during a `MULTI` across partitions with an `XREADGROUP`. Within 51 ms of its commit, a rival claimed the entry as idle for 500 ms.

**Cause.** A lender tries its commands at the time of the loan, and the home moved only deadlines to the commit. The times of deliveries and consumers stayed, and so did what `XPENDING`, `XINFO`, `XCLAIM` and `XAUTOCLAIM` made of them.

**Fix.** The lender lists those times with its lifetimes, and the home moves them, and the idle times in replies. If an entry becomes idle enough between loan and commit, or `DUMP` or `XINFO STREAM FULL` shows a time that must move, the home begins again and has the value travel.

**Test.** `TestIdleTimesOfLentKeysCountFromTheCommit`, `TestATransactionReadsAllIdleTimesAtOneMoment`, `TestClaimsAreJudgedAtTheCommitInKeysTooLargeToTravel`.

**Cost.** That second attempt. The fix holds once the home and the lender both have it.

**What is left.** The id that `XADD *` makes has the time of the loan. Later commands of the transaction can compare it, trim by it and return it, so moving it would mean sending the whole Redis stream for each `XADD` (`TestKnownIssueALentKeysNewIDHasTheTimeOfItsLoan`).
Times are told apart by their value, so one that an earlier command gave the key in the loan's own millisecond can pass for the transaction's.

**A second reader** (a model) found that a `MULTI` on two busy Redis streams of 40 MB then got `UNAVAILABLE`: neither could travel, and some entry became idle during every loan. Once travel is refused, the home now takes what the trial found (`TestATransactionCommitsThoughNoTrialHoldsAndNoValueCanTravel`). That never claims an entry early, but can leave one for the next claim (`TestKnownIssueALargeBusyKeysIdleEntriesAreThoseOfItsLoan`). That `MULTI` now takes a median of 27 ms, against 17 ms before either fix. With 20 MB, which do travel, it takes 75 ms.
