# A command that stood in line after a timeout had no deadline

**Found by** the simulator: `sweeps` seed 2004917 at a2753899 broke `P8 prompt`.

**How it showed.** At a timeout of 0.2 s, an `MSET` stood in a window's line for 0.27 s after its turn had come, until there was room.

**Cause.** A pipeline's wait goes on through a timeout, so that it does not take one after another. A command that lined up at that moment noted a new wait all the same. The two never matched, so at each look it was given a tenth of the timeout from then.

**Fix.** Both ask one function whether the wait goes on.

**Test.** `TestAPipelineWaitsOneTimeoutForAnOutage`. A deadline now goes with the command's arrival, so [nothing can slide](../deadlines.md).
