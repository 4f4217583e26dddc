# The audit only warned of an object that a folder could not read

**Found by** an independent tester of the operator's tools (a model), by reading.

**How it showed.** With `EIO` or `EACCES` from an older object, the archiver would go on adding marks that need it. Only a test with a mock store has shown that.

**Cause.** Only a missing or damaged object counted as lost.

**Fix.** Once the audit has read the newest mark, those errors count too, so the archiver takes new snapshots.

**Test.** `TestAnAuditTakesAnUnreadableObjectForLost`.

**Cost.** A passing error of that kind causes needless snapshots.
