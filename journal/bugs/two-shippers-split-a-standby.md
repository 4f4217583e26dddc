# Two shippers split a standby into several clusters

**Found by** an independent tester of the standby (a model).

**Symptom.** Two shippers listed the same empty nodes in different orders. In about one try of three, no standby was loaded until the folders were emptied again.

**Cause.** Each founded a cluster on its first address.

**Fix.** They found it on the node whose name sorts first, which takes only one of them.

**Test.** `TestShippersFoundAStandbyOnTheSameNodeHoweverTheyListThem`.

**Cost.** None.
