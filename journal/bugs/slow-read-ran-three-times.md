# A slow read across partitions ran three times

**Found by** an independent tester of this round's fixes (a model).

**How it showed.** An `EVAL_RO` of 1.2 s, on two counters that changed ten times a second, took 3.6 to 4.6 s. v0.4.0 took 1.4.

**Cause.** Since [such reads log nothing](reads-across-partitions-filled-disks.md), the home asked its lenders only after the script whether their keys had changed. It did so twice before it borrowed them.

**Fix.** The home's own keys stand still while the script runs, so the read's moment is its start. The home now asks then, and stops the script if the answer is bad. The same script takes 1.3 to 1.6 s, and locks no lender's key.

**Test.** `TestASlowReadOfKeysThatChangeRunsOnce`.

**Cost.** None.
