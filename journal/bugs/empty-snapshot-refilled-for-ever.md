# A partition that had saved nothing refilled its new copies for ever

**Found by** the simulator's fixed sample (cluster seed 38), before any release had it.

**How it showed.** Faults kept a new cluster's partition from saving its first record, and left its active short of copies. It then sent each new copy a snapshot every few milliseconds, and never served.

**Cause.** An empty copy gets a snapshot from the active's memory once the log since the last file is long. That counted the unsaved tail. But the snapshot holds only saved records, so it was empty, and left the copy due for another.

**Fix.** Memory is used only if something has been saved since the file. Otherwise the copy gets the log.

**Test.** `TestAnActiveThatHasSavedNothingSendsANewCopyItsLog`.
