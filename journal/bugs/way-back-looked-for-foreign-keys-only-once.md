# The way back looked for keys that Baton never had only at its first start

**Found by** the author of that search, as a limit, and an independent tester of the operator's tools (both models).

**How it showed.** A way back was carried over the upgrade from 70cda98. After a restore it deleted all 100 keys of another application, and exited with 0. The same went for keys that 3 s of search had not reached, or that came later.

**Cause.** A search that had been cut short, or never made, counted as one that had found nothing.

**Fix.** See [the ledger](../way-back-ledger.md#what-a-snapshot-may-delete). Every run searches, also in the background, and a partition is not erased until it has been searched whole.
A partition in which Redis has exactly the cluster's changes is searched once more just before it is erased. There, any key that the cluster lacks is foreign.

**Test.** `TestTheWayBackFindsForeignKeysAfterItsFirstStart`, `TestARunningWayBackFindsAForeignKeyAndNoOther`, `TestTheWayBackKeepsAForeignKeyFromJustBeforeARestore`.

**What remains.** The manual forbids other writers. A key that one adds just before a restore or a trim is still deleted if the partition's changes differ. It then looks like one that the restore took back, or whose deletion was trimmed.
Only a list of every key that the way back has written could tell, which would double the keys in Redis. Stopping at any key that the cluster lacks would stop nearly every restore. `e2e/known/way_back_deletes_a_late_foreign_key.py` shows it.

**Cost.** A running way back reads up to 1,000 keys' names a second on both sides, and up to 100,000 during its first search. A snapshot before that has ended needs `--mirror`. The last search is one more pass over Redis, which was not measured.
