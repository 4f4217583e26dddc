# A copy that was still loading called its snapshot damaged

**Found by** the simulator: `queues` seed 5128 at 497f8a57.

**How it showed.** A node logged that a sound snapshot was damaged, 36 ms after its restart. No answer was wrong.

**Cause.** A fill that had begun while the node was the active asked it for its snapshot. `Copy.OpenSnapshot` compared the file with the one last installed before it checked the epoch, and a copy that is still to be loaded has none.

**Fix.** Such a copy answers that the epoch has changed.

**Test.** `TestASnapshotThatIsAskedForBeforeItsCopyLoadsIsNotDamaged`.

**Cost.** None.
