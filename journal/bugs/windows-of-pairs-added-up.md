# On many nodes, a surge of large messages got `UNKNOWN` again

**Found by** an independent tester of the clients (a model).

**How it showed.** On 12 nodes, 150 clients sent `MULTI`, `INCR`, a small `PUBLISH`, one of 2 MB and `EXEC`. With no fault, 8 of 9 runs had up to 30 `UNKNOWN`.

**Cause.** [An earlier fix](large-messages-waited-for-other-nodes.md) gave each pair of nodes a window. Each lets in a request of any size, and nothing bounded their sum. Their lines were also too short to count as an overload, so a transaction could start just before its timeout.

**Fix.** Such a request also passes a window for each of its two nodes, and one for all. Those overlook the load that needs the busiest other node, so one slow node still holds up only its own. A request that waits for any of them while it moves is refused once too little of its timeout is left.

**Test.** `TestASurgeOfLargeMessagesOverManyPairsOfNodesLeavesNoneInDoubt`.

**Cost.** More of such a surge is refused. Two nodes that are slow at once can hold up large transactions that publish on the others.
