# Two kinds of transaction across partitions are tried again too often

**Found by** an independent tester of the fixes to transactions (a model). Both came with those fixes, and are open.

**How it showed.** One client's transaction of 20,000 `EXPIRE … GT` got `UNAVAILABLE` five times in six, where v0.4.0 took 0.15 s. An `EVAL_RO` of 1.2 s on two changing keys took 3.5 to 4.6 s.

**Cause,** by reading. An attempt is dropped if an old deadline lies between the lender's trial and the commit, and each new attempt meets other such keys. A read runs its script again for each look, however long that took.

**Not tried.** After one dropped attempt, such commands could be judged at the home. A read that was slow could take loans at once.

**Case.** `e2e/known/across/conditional_expiries_never_commit.py` shows the first.
