# A full disk seemed to have room just after its snapshots

**Found by** `TestWritesWaitForASlowTrimOfDisksThatFillAtOnce`, when other changes shifted its schedule.

**How it showed.** Writes that should have waited for a trim ran, on disks that were past their limit. Their answers were right.

**Cause.** The limit is the journal's size plus a reserve for snapshots. Once those were written the reserve fell, but the free space was still the figure from before them, until the next measurement.

**Fix.** On a full disk, the free space is lowered before the reserve is.

**Test.** That one, with the lock checks on. It failed on 2 of 16 seeds, and on none of those afterwards. Seed 31 of 32 still lets a later write through, which was not traced.
