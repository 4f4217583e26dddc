# `baton move` said that a dead node was the active

**Found by** an independent tester of roles and recovery (a model).

**How it showed.** The target died during a move. Once the plan was redone without it, the command printed "partition 0 is active on n1" and exited with 0.

**Cause.** It waited for the partition to match the plan, whichever plan that was.

**Fix.** It also compares the active with the target, and fails once the plan no longer starts with that node. A status that may be from an older map does not count as that.

**Test.** `TestConversations/a move that is called off`.

**Cost.** None.

## It did not return beside a full disk

**Found by** an independent tester of resent writes (a model), once.

**Cause.** The same wait. The plan keeps a node whose disk is full, or that is down and has no spare. So the partition did not match its plan, though the target had long been the active.

**Fix.** The command does not wait for such a node's copy. If that node is the target itself, it goes on waiting, and says why (`TestAMoveWaitsOnlyForCopiesThatCanCome`).
