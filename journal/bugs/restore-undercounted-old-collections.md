# A restore undercounted the collections of an old backup

**Found by** a reading of the manual (by a model).

**How it showed.** A backup of format 2 or older gives no sizes in memory. Large collections of small elements then counted for a fraction of what they take, so nodes that were far too small passed the check.

**Cause.** The estimate went by a file's bytes and keys, and not by its elements.

**Fix.** The first step of a restore reads every file anyway. It now counts each collection's elements, and estimates as `MEMORY USAGE` does (`store.LoadedBytes`).

**Test.** `TestABackupThatGivesNoSizesIsMeasuredByItsElements` compares that with real stores.

**Cost.** One more pass over each block of such a backup. Not measured.
