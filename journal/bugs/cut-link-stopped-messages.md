# One cut link stops the messages between two nodes

**Found by** an independent tester of the core (a model). It is still open: `TestKnownIssueOneCutLinkStopsMessages`.

**How it shows.** One link among five nodes is cut, and the cluster is healthy again. A script on one end that publishes to a home on the other gets `UNKNOWN` every time, and a direct `SUBSCRIBE` there is closed.

**Cause.** The controller parts the ends of a cut only within a partition's set, and a courier dials only the home's active.

**Tried.** A courier whose dial failed or took 150 ms asked a third node for a tunnel. The tester's run then passed, and so did 400 messages to a node of v0.4.0.

**How it failed.** With forwarders using tunnels too, `TestNoMessagePassesOneThatANodeHasForwardedAndIsInDoubt` failed, since it gets its doubt from just such a cut. With couriers alone, the simulated tests did not finish in the time at hand. Their one failure also came without the tunnel. In both, seed 12 of the family `messages` met another bug: a deposed active tells a listener that its place is lost.
