# `baton upgrade` offered a way back that was gone

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** The node that took `--finish` was killed just after its stamp. `baton upgrade` said that any node could go back. Two did, and when the dead one returned no partition took writes.

**Cause.** A silent node was taken for unstamped.

**Fix.** The way back is offered only while every node answers. Telling a majority before the first stamp would not do, since v0.3.0 has nowhere to keep that.

**Test.** `TestNoWayBackIsOfferedWhileANodeMayHaveBeenStamped`.

**Cost.** None.
