# A standby kept its number of copies

**Found by** an independent tester of the standby (a model), by reading.

**How it showed.** After `baton copies 3` on the primary, its standby still had two. Nothing said so, and a promotion would have left the data less safe than the operator had asked.

**Cause.** The numbers were copied only when the standby was created.

**Fix.** A shipper compares them every 5 s, and raises the standby's. If that is refused it logs why, and goes on shipping. At first it lowered them too. A tester (a model) saw that `baton copies 1` on a crippled primary would then strip the standby just when it was needed.

**Tests.** `TestAStandbyFollowsThePrimarysNumberOfCopies` and `TestAShipperOnlyRaisesTheStandbysCopies`.

**Cost.** A standby can no longer have fewer copies than its primary, unless it lacks the nodes or room.
