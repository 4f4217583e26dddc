# A link's own probe got idle nodes failed over

**Found by** `TestANodeThatHearsNobodyIsSlowToAccuse`, before it was released.

**How it showed.** The network of an idle cluster became 100 ms slower, and nodes were taken for failed. With the test's seed changed, 0 of 24 runs failed at 70cda98, and 12 of 24 once links checked themselves.

**Cause.** A link that had had no answer asked for one by asking for a lease. To the failure detector that is a client waiting, so the peer got 50 ms in place of 300.

**Fix.** The probe is a frame of its own, which only the link waits for.

**Test.** That test, unchanged.

**Cost.** None.
