# A user who was limited only at a gateway could take another's name

**Found by** an independent tester of the fixes to access (a model).

**How it showed.** `carts` consumed under the name `audit`, which then got 0 of 100 changes.

**Cause.** The gateway checked a `CHANGES.CONSUME`'s prefixes and databases against its own users, but left the name to the nodes.

**Fix.** Nodes and gateways share one check of the name.

**Test.** `TestALimitedUserGetsNoNameOfAnother`.

**Cost.** None.
