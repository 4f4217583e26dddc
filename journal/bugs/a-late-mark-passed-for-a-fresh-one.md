# A late mark passed for a fresh one

**Found by** an independent tester of the standby (a model).

**Symptom.** TCP delivered a mark 13 s late. Status and `promote` gave its age as 1.4 s and not 15, and after the promotion a hold ended 13.5 s late.

**Cause.** The standby took all the time between the sending and the arrival as the difference between the clocks.

**Fix.** The standby's answers carry its clock. From those the shipper knows a time that this clock has yet to pass when it sends a mark, and the standby compares the clocks by that if the mark arrives later. Both the shipper and the nodes need this release for it.

**Test.** `TestAMarkThatArrivesLateShowsItsAge` and `TestASlowReadingOfAClockReplacesNoBetterOneUnlessItShowsAJump`.

**Cost.** None.
