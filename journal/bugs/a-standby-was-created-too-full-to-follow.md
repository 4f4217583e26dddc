# A standby was created too full to follow

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A standby's node got 553 MiB, with a limit of 512. It was loaded, refused every change, and never had a mark.

**Cause.** The shipper allowed an eighth past the limit, as a restore does. A standby refuses records from 32 MiB past it.

**Fix.** It allows the lesser of the two.

**Test.** `TestNoStandbyIsCreatedThatWouldRefuseItsFirstRecord`.

**Cost.** None.
