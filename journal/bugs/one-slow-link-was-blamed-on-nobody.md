# One slow link delayed writes for as long as it lasted

**Found by** a reading of the journal (by a model), and then shown in the simulator.

**How it showed.** One link between two sound nodes was given a delay of 55 ms. Their partitions went on waiting for it.

**Cause.** It takes two witnesses to call a node's network slow, and each end had one.

**Fix.** If each of two nodes finds the other's network slow, and nothing else is wrong in the cluster, the controller counts that link as cut. Beside any other trouble it is used again, since its far end may be needed.

**Tests.** `TestNoActiveUsesASlowLinkUntilItRecovers`. `TestASlowLinkIsUsedOnceNoOtherIsLeft` guards against an outage from the fix.

**Cost.** As at a cut, those partitions are a copy short until the link recovers, or a spare stands in. Several slow links are still left alone.

**Still open.** A node whose workers alone are starved keeps its roles: `TestKnownIssueANodeWhoseWorkersAloneAreStarvedKeepsItsRoles`. We tried counting how long a write has waited for a peer as that peer's delay. The node was dropped, but looked well once nothing waited for it, and so had eight epochs in 10 s. Roles also moved when all disks were slow. A node would have to measure its workers' wait for a core apart from their work, and heartbeats have no field for that.

An independent tester (a model) killed a third node beside such a link. With three nodes that cost over 3 s and gave `UNKNOWN`, since no spare had replaced the dropped copies. So a cluster with no node to spare keeps its slow link (`TestASlowLinkIsUsedOnceNoOtherIsLeft`).
