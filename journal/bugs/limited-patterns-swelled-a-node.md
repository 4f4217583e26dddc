# Pattern subscribers of many limited users swelled a node

**Found by** an independent tester of the clients (a model).

**How it showed.** 5,000 direct clients of 300 users with prefixes sent `PSUBSCRIBE *` and hung up. A node with a limit of 128 MiB peaked at 533 MiB, and another client's `PUBLISH` took 3.1 s.

**Cause.** Since [an earlier fix](publish-counted-those-who-may-not-hear.md), each arrival, departure or change of limits sent every user's limits to every node.

**Fix.** A courier that names limits tells the nodes of a pattern once in a turn, before it asks for the confirmations. The same load then peaked at 105 MiB, and `PUBLISH` took 0.1 s.

**Test.** `TestACrowdOfLimitedUsersPatternsHoldsUpNoMessage`.

**Cost.** None measured. A lone arrival still sends the limits of all users that have its pattern.
