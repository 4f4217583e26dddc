# A large transaction of `EXPIRE GT` never committed

**Found by** an independent tester of this round's fixes (a model).

**How it showed.** With no fault, one client's `MULTI` of 20,000 `EXPIRE k 60 GT`, on keys with up to 120 s left, got `UNAVAILABLE`. v0.4.0 took 0.15 s. On quieter cores it takes 80,000 keys.

**Cause.** The fix for [keys that were born expired](lent-key-was-born-expired.md) drops an attempt if a key's old deadline lies between the lender's trial and the commit. Each new attempt met other such keys.

**Fix.** After such an attempt, the keys whose deadlines are within eight of its delays travel to the home, which judges them at the commit. If they are too large for that, they are tried again as before.

**Test.** `TestConditionsThatNoTrialCanSettleAreJudgedAtTheHome`.

**Cost.** A second attempt. With 80,000 keys, three runs took 0.8 to 1.6 s, where all three had been refused.
