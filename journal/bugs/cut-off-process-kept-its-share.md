# A process that was cut off from one node kept its share there

**Found by** a reading of the code (by a model), and then shown by the test.

**How it showed.** One of two processes of a name could not reach one node. Its partitions there were delivered to nobody, for as long as the cut lasted.

**Cause.** Shares follow from the member list, and its heartbeats went to another node.

**Fix.** After 10 s it asks that other node. If it is sent to the one that it cannot reach, it leaves the list for 2 s, and the others claim its share. It then claims back what it can reach.
It does so again only if the list changes. At first a process that left and came back did not count as a change, and an independent tester (a model) saw the share go to nobody after its taker had stalled.

**Test.** `TestAShareOnANodeThatItsOwnerCannotReachIsTakenOver`.

**Cost.** Its other partitions move twice, and what it had not committed comes again. With `InMemory` it builds them anew. Processes that are all cut off [take turns](cut-off-processes-finished-no-snapshot.md) at this.
