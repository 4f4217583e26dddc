# A lent key was born expired

**Found by** an independent tester of transactions across partitions (a model).

**How it showed.** One `MULTI` gave two keys 50 ms to live, while a script kept its home busy for 0.2 s. One key then had 45 ms left, and nobody could ever read the other.

**Cause.** A lender tries its commands at the time of the loan, and the home runs its own at the time of the commit. `TTL` and its kin were answered from the earlier time too.

**Fix.** The lender says which deadlines it counted from its time, and the home moves those to the commit. Commands that tell a deadline are tried as `PTTL` or `HPTTL`, and the home works out their replies. The two clocks are compared when the grant comes, since a late commit hid their difference.
Sending such keys' values would have made `EXPIRE` of a large key slow. Beginning again after a late commit might never end.

**Test.** `TestLifetimesOfLentKeysCountFromTheCommit`, `TestATransactionReadsAllLifetimesAtOneMoment`.

**Cost.** A grant ends with a key and a number for each lifetime. Older nodes ignore that, so the fix holds once the home and the lender both have it.

**A second reader** (a model) found two faults in that. `GT` and `LT` were judged before the move, so the lender now says how far its lifetimes can move before one would be judged otherwise, and past that the home begins again (`TestConditionsOnALifetimeAreJudgedAtTheCommit`). The list of lifetimes also counted against the 32 MiB (`TestLifetimesDoNotCountAgainstWhatMayTravel`).
