# A blocking pop gave up early on a gateway that had no map yet

**Found by** a reading of the journal (by a model).

**How it showed.** `BLPOP q 0` got `UNAVAILABLE` after the gateway's timeout, if it was its user's first command and came in an outage.

**Cause.** It waited for the map as any command does, before its own timeout was read.

**Fix.** The pop begins at once, and waits for the map itself. The checker's exception for this case is gone.

**Test.** `TestAPopWaitsForTheFirstMap`.

**Cost.** None.
