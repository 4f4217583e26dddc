# Closed links made a crowd of a few clients

**Found by** the simulator: `transactions` seed 7220036 at c4f3c5a5 broke `P8 answered`.

**How it showed.** A transaction with watches had been held for 122 ms of a 200 ms timeout, and got `UNAVAILABLE Overloaded`. Its gateway had about ten clients. It changed nothing, and no answer was wrong.

**Cause.** A late write is refused only where a crowd has waited. From eight links on, a worker [multiplies its own line](../many-links.md) by the node's count of links. The cluster had four links to each node. But a node counted a link for 5 s after its last report, even once it had closed, so resets and a restart had doubled the count. The checker is right: there was no overload.

**Fix.** A node forgets a link when it closes. That also mends the shares of the least windows, which the same count divides.

**Test.** In `TestClosedLinksMakeNoCrowdOfAFewClients`, 6 of 24 writes were refused after six resets, and none without them.

**What is left.** A link whose end the node does not see, as when a gateway loses power, still counts for 5 s. So the same refusal can follow, and the checker would report it. `TestKnownIssueGatewaysThatLostPowerMakeACrowdOfAFewClients` shows it: 2 of 24 writes are refused, and none if the gateways are only killed. A shorter memory would undercount the slow links of a real overload, whose requests can wait in the network for a timeout, unseen by the node.
Simulated runs with two gateways used to reach the rules for many links by this mistake, and now seldom do. `many_gateways_test.go` covers those.
