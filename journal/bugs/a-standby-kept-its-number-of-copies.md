# A standby kept its number of copies

**Found by** an independent tester of the standby (a model), by reading.

**How it showed.** After `baton copies 3` on the primary, its standby still had two. Nothing said so, and a promotion would have left the data less safe than the operator had asked.

**Cause.** The numbers were copied only when the standby was created.

**Fix.** A shipper compares them every 5 s, and sets the standby's. If that is refused it logs why, and goes on shipping.

**Test.** `TestAStandbyFollowsThePrimarysNumberOfCopies`.

**Cost.** A standby can no longer be given a number of its own.
