# An archive that was put back reported marks that could not be restored

**Found by** an independent tester of backups and archives (a model).

**How it showed.** Its folder was put back by 20 s just after a renewal began. Status gave an age of 0.5 s, and `restore` found no manifest.

**Cause.** The archiver took what it had once stored to be there still.

**Fix.** Before it reports a mark, or goes on from another's, it lists what that needs beyond the mark before: that mark, its bundles, and any new set. A renewal is dropped when the newest mark goes back.

**Test.** `TestAnArchiveThatIsPutBackReportsOnlyMarksThatRestore`.

**Cost.** Two more listings for each mark.
