# A waiting `CHANGES.CONSUME` sat out its `BLOCK` after a restore

**Found by** a reader of the consumers' code (a model).

**How it showed.** In a simulation, the call went on waiting after its gateway had gone over to the restored cluster.

**Cause.** Its member follows the former cluster, and only the next call joins the new one.

**Fix.** A gateway that goes over ends those waits, as it does for a handover.

**Test.** `TestARestoreEndsAConsumersWait`.

**Cost.** None.
