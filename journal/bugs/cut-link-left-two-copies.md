# A cut between two nodes left their partitions on two copies

**Found by** a reading of the journal (by a model), and then shown on real processes.

**How it showed.** With one link cut among five nodes, up to 9 of 32 partitions stayed a copy short for as long as it lasted, beside spare nodes.

**Cause.** Spares stood in for a planned node only if that had long been slow.

**Fix.** They also do once it has been cut off from the active for `rebuild-after`. A new controller has to find the cut again, and counts from then.

**Test.** `TestHealingPolicy`.

**Cost.** The copies that are rebuilt.
