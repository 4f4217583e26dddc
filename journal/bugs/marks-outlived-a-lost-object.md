# After an older object was deleted, an archive reported marks that could not be restored

**Found by** the archive's author, and again by an independent tester of the fixes to the tools (a model).

**How it showed.** With one snapshot or older bundle gone, status showed fresh marks until the next renewal, and none could be restored.

**Cause.** An archiver checked only what each new mark added.

**Fix.** It also looks for all that the newest mark needs: at its start, and then every ten intervals, for at most a twentieth of its time. Anything missing is a gap. Marks until then are still reported. At first it looked only every ten minutes, when it also reads some objects.

**Tests.** `TestAnArchiveFindsThatAnOlderObjectIsGone` and `TestARunningArchiveSoonFindsThatASnapshotIsGone`.

**Cost.** An archiver reads each mark since the snapshots once, keeps its bundles' names in memory, and lists those folders each time.
