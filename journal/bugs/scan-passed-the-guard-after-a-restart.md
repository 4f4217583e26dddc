# One scan in 512 that spanned a restart could miss keys

**Found by** the author of [the guard](two-scans-shared-a-cursor.md) (a model).

**How it showed.** Of the 512 marks that a cursor could bear, one ended the scan with no second look at what had moved.

**Cause.** The mark was a count that each run of a node began at an arbitrary number.

**Fix.** The mark and the cursor's time are now one stamp of 16 bits, which grows by one each 4 s and by two with each map. A restart makes a new map, so every earlier stamp is below the new run's first. Nothing is stored, so that also holds for a node that comes back on an empty folder. Stamps come round after three days, or after a day with 22,000 maps.

**Test.** `TestNoScanThatSpansARestartPassesTheGuard`.

**Cost.** A scan that repeats covers the partitions that have moved in the last 31 hours, and not only those that moved around it. So it can give more keys twice.
