# A recovery waited for ever after two lines began in one second

**Found by** the simulator's family `recovery`.

**How it showed.** Two leaders with doubted votes each started a line, 10 ms apart and from different maps. `recover` then restarted every partition but one.

**Cause.** Both lines had the same first epoch, and a copy heeds an entry only if its epoch is higher. A node that had seen the earlier line kept its entry, which did not name it. The later one did, so the controller waited for its answer.

**Fix.** Of two entries that start lines in one epoch, the later supplants the other.

**Test.** `TestACopyGoesByTheLaterOfTwoLinesWithOneEpoch`. The seed that showed it also passed with just this change.

**Cost.** None measured.
