# The manual's rolling restart went on although a node had not come back

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A node failed to start. After `rebuild-after` the cluster was settled without it, so the loop stopped the next. Four nodes ended with no controller.

**Cause.** The manual's wait asked only for `settled`, which is about copies and the plan.

**Fix.** It also asks that every node is up. The status was right, so no code changed and there is no test.
