# After a hidden crash, a gateway knew only its `--addr`

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** The nodes in a gateway's `--addr` had been removed. After its crash, the connections that were kept got `UNAVAILABLE` for good. Had another cluster taken those addresses, they would have gone on there.

**Cause.** A predecessor briefs its successor only at a handover.

**Fix.** The supervisor keeps the cluster's identity and addresses with the trails, and the next gateway starts from those.

**Test.** `TestTheGatewayAfterAHiddenCrashKeepsToItsPredecessorsCluster`.

**Cost.** One message to the supervisor whenever those change. A gateway that has no predecessor still [cannot know](another-cluster-at-a-known-address.md) which cluster was meant.
