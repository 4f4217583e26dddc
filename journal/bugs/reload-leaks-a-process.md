# Each reload left a process behind

**Found by** an independent tester who read the code against what it relies on (a model).

**How it showed.** After 1,200 `SIGHUP`s a node had 997 heirs and no descriptor left, and refused every new client.

**Cause.** The heir was started by `tuneRuntime`, which a reload calls again.

**Fix.** It is started once, with the node.

**Test.** `TestAReloadStartsNoProcess`.

**Cost.** None.
