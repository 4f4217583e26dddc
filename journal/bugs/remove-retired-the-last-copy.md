# `baton remove` retired the node that had a waiting partition's only copy

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A partition's three nodes were gone, and a former member had every write. `baton remove` of that node exited with 0. It could not rejoin, so `baton recover` started the partition empty.

**Cause.** The controller looked only at sets and donors, but a forced recovery takes a copy from any node.

**Fix.** No node is removed while a partition has no member that can serve, unless it has never started. Going by the node's answers would miss one that is loading, or has been stopped after its drain, as on Kubernetes.
A new controller first hears from a member of each set.

**Test.** `TestAFormerMemberIsNotRemovedWhileItsPartitionWaits` and `TestNewControllerJudgesTheLostNodesBeforeItRemovesAnother`.

**Cost.** A node that never held the partition must wait for the recovery too. One that is refused stays drained.
