# A slow node held up another's drain

**Found by** an independent tester of nodes (a model). v0.5.0 has it too.

**How it showed.** One of six nodes had a slow disk, and spares had stood in for it. A drain of a sound node then said "32 copies left" for as long as that lasted, with no reason.

**Cause.** A member left only once every planned node was a fit member, and the plan keeps a slow node. The drained member also counted as that node's stand-in. A drained active handed over only to the preferred node, and the tool waited for the whole cluster to settle.

**Fix.** A stand-in meets the plan for the node that it stands in for, and a drained node is none. Once there is a stand-in, a drained active hands over to any member that has its history. The tool ends once the node is empty and every partition has its copies, if some node has a problem. The same holds beside a node that keeps failing or is cut off.

**Test.** `TestADrainEndsBesideASlowNode`. The tester's script holds.

**Left.** With no spare node the drain still waits, since it would leave a copy too few. An active of v0.5.0 hands over only to the preferred node.
