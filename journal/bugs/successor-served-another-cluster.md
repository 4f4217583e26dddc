# A successor that was pointed at another cluster took over

**Found by** an independent tester of the gateway (a model).

**How it showed.** With passwords and no client connected, a gateway with a wrong `--addr` took the ports. A seat that had been sold was then sold again.

**Cause.** A gateway named its cluster only for logins that had clients, and its successor checked it only with those.

**Fix.** The briefing has every login that has links, and always the cluster's identity and addresses. A successor that has no login to check with keeps to that cluster.

**Test.** `TestASuccessorMustReachTheNodesThoughNoClientIsConnected` and `TestASuccessorWithNoLoginKeepsToItsPredecessorsCluster`.

**Cost.** A successor opens links for idle users too. A predecessor of an earlier release still names no cluster while it has no clients.
