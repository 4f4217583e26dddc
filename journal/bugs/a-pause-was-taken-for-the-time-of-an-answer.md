# A pause was taken for the time of an answer

**Found by** `TestPausesOfAllNodesFailNoBareWrite`, after an unrelated change of timing. Twenty other seeds of its world passed.

**How it showed.** All nodes paused for 1.3 s. Just after, 12 `MSET`s got `UNAVAILABLE Overloaded`, with 0.4 s left and answers taking 30 ms.

**Cause.** Over 32 clients had stood in a home's line through the pause. A write that has waited in a crowd must have time left for an answer, and the only answers lately had taken the whole pause.

**Fix.** After a fault, an answer's time counts only as far back as the fault's end. That holds for crossings alone, since those can be taken back. A plain write that starts too late would end in doubt, so it is still refused.

**Test.** `TestACrossingThatHasStoodInLineThroughAPauseNeedsNoTimeForAnother`.
