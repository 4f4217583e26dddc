# `baton move` said that a dead node was the active

**Found by** an independent tester of roles and recovery (a model).

**How it showed.** The target died during a move. Once the plan was redone without it, the command printed "partition 0 is active on n1" and exited with 0.

**Cause.** It waited for the partition to match the plan, whichever plan that was.

**Fix.** It also compares the active with the target, and fails once the plan no longer starts with that node. A status that may be from an older map does not count as that.

**Test.** `TestConversations/a move that is called off`.

**Cost.** None.
