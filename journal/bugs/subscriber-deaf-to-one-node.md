# A subscriber stayed open, and deaf to a node that had removed its user

**Found by** an independent tester of the fixes to access (a model).

**How it showed.** It heard 19 of 30 messages, and was open after 80 s.

**Cause.** The gateway took a node that refused the login for one that was down, and kept the feed's place. No failover ends that.

**Fix.** A refusal counts as any other grant without `read`: that node's subscribers are closed, and new ones get `NOPERM`.

**Test.** `TestASubscriberIsClosedWhenOneOfItsNodesRemovesItsUser`.

**Cost.** A subscriber with an old password is closed once the first of its nodes drops that, and not the last.
