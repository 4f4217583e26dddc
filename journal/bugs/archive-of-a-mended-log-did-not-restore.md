# An archive could not be restored after a recovery had mended its log

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After `baton recover` had accepted a copy with [a record that did not fit](record-that-does-not-fit-stopped-nodes.md), the archive reported fresh marks. A restore of any of them failed at that record.

**Cause.** Nodes pass over such a record if a recovery follows it. The tools that replay a log had no such rule.

**Fix.** They have it too, so marks that are already stored can be restored. A record that no recovery follows still fails the restore.

**Test.** `TestOnlyARecoveryAfterItExcusesAChangeThatDoesNotFit`.

**Cost.** None.
