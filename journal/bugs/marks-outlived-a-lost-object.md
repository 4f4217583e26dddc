# After an older object was deleted, an archive reported marks that could not be restored

**Found by** the archive's author, and again by an independent tester of the fixes to the tools (a model).

**How it showed.** With one snapshot or older bundle gone, status showed fresh marks until the next renewal, and none could be restored.

**Cause.** An archiver checked only what each new mark added.

**Fix.** It also looks for all that the newest mark needs: at its start, and then every ten minutes or quarter of `--keep`. Anything missing is a gap. Marks until then are still reported.

**Test.** `TestAnArchiveFindsThatAnOlderObjectIsGone`.

**Cost.** An archiver reads each mark since the snapshots once, keeps its bundles' names in memory, and lists those folders each time.
