# `baton move` put two copies on one machine

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** With six nodes on three machines and no zones, moving a partition to the neighbour of one of its replicas dropped the active's copy, and not the neighbour's.

**Cause.** A move looked only for a copy in the same zone, and with no zones all are.

**Fix.** It prefers a copy on the same machine.

**Test.** `TestAMoveKeepsCopiesOnDifferentMachines`.

**Cost.** None.
