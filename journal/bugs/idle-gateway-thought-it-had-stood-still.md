# An idle gateway thought that it had stood still

**Found by** the simulator: `sweeps` seed 12000227 at ee2b1f8f broke `P8 prompt`.

**How it showed.** In an outage, a write got its `UNKNOWN` a tenth of the timeout late, from a gateway that had no fault.

**Cause.** A worker knows of a standstill by a timer that is late, and then gives its writes more time. A round read the clock just before that timer was due, and the loop then fired it. So the worker took it for early, nothing set it again, and the next round took it for late.

**Fix.** Every round ends by setting the timer.

**Test.** `TestAHiccupIsNotTakenForAStandstill`.

**Cost.** A few comparisons for each round.
