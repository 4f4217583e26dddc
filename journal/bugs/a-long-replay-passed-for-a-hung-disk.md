# A long replay passed for a hung disk

**Found by** an independent tester of the limits of size (a model).

**How it showed.** A lone node restarted after nine million `ZREM`s in database 1. Database 0 served at once, and then stopped from second 30 until the load ended at second 40.

**Cause.** A load counted as hung if it had begun no read for 10 s. The journal's entries are replayed from memory.

**Fix.** It is hung only while one of its threads is inside a call to the disk.

**Test.** `TestALoadHangsOnlyWhileItWaitsForTheDisk`.

**Cost.** None.
