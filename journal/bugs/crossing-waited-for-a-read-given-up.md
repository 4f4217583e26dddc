# A crossing waited for a read that had been given up

**Found by** the simulator: family `refills`, seed 7001355, at 4746e125. A transaction across partitions got `UNKNOWN` after 1.953 s of a 1.8 s timeout. It had waited 1.773 s to start, and then got a tenth of the timeout.

**Cause.** Its connection's `GET` had just timed out. That read had a number, so an empty write took its place in the queue. A crossing waits for its connection's writes in doubt, and took this for one, though a read can change nothing.

**Fix.** The stand-in remembers that it is for a read, and no crossing waits for it. A read that may publish still counts as a write. The checker is unchanged.

**Test.** `TestACrossingDoesNotWaitForAReadThatWasGivenUp`. With the fix the seed passes at 4746e125, but takes another course. With the fix in force only from that transaction on, it is answered after 1.800 s.

**Cost.** None measured.
