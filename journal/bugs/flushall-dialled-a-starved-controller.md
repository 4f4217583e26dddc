# `FLUSHALL` went on dialling a controller that had been replaced

**Found by** the simulator: `sweeps` seed 1003749 at 08f576eb broke `P8 answered`.

**How it showed.** A controller with no copies was starved. A `FLUSHALL` got `UNKNOWN`, and its gateway's other commands for partition 0 waited behind it, though another controller was elected after 1.2 s.

**Cause.** A flush first [checks its map](sweeps-passed-over-partitions.md) with the controller. That dial failed after a second, and the next began just before the election, and took a second too.

**Fix.** The check runs on a thread of its own, and is given up as soon as there is another controller to ask. Direct clients' `KEYS` and scans use the same check.

**Test.** `TestFlushAllOutlastsAStarvedController` failed under all of 12 seeds before, and passes under 40.

**Cost.** One more thread for each check.
