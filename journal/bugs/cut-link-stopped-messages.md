# One cut link stopped the messages between two nodes

**Found by** an independent tester of the core (a model).

**How it shows.** One link among five nodes is cut, and the cluster is healthy again. A script on one end that publishes to a home on the other gets `UNKNOWN` every time, and a direct `SUBSCRIBE` there is closed.

**Cause.** The controller parts the ends of a cut only within a partition's set, and a courier dialled only the home's active.

**Fix.** A courier whose dial fails or takes 150 ms also asks up to three other nodes for a tunnel, and uses the first connection that it gets. A node of v0.4.0 refuses to be the tunnel. The far end sees an ordinary connection.

**What failed first.** With forwarders using tunnels too, `TestNoMessagePassesOneThatANodeHasForwardedAndIsInDoubt` failed, since it gets its doubt from just such a cut. With couriers alone, the simulator met [another bug](deposed-active-said-lost.md), which had to be fixed first.

**Tests.** `TestMessagesGoRoundACutLink` and `TestMessagesFindAnotherWayWhenTheirTunnelIsCut`.

**Cost.** A tunnel lasts until it breaks, even once the cut has healed. Meanwhile messages take one more hop, and wait for a new dial if the node between fails.
