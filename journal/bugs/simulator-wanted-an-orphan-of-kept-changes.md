# The simulator wanted an orphan of changes that had been kept

**Found by** the simulator, in seed 8100082 of `recovery`.

**How it showed.** It waited in vain for a node to set aside 97 changes. The kept log went on from just those.

**Cause.** The check compared two failover logs, and the kept one had pruned every branch that they shared. The node had judged rightly.

**Fix.** The check remembers the parent of each branch that it has seen, and compares whole logs.

**Test.** The seed. The planted bug that sets nothing aside is still caught.

**Cost.** None.
