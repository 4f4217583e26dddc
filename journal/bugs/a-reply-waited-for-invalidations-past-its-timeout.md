# A reply waited for invalidations past its timeout

**Found by** the simulator's new family `caches`, in 2 of its first 160 seeds.

**How it showed.** With a timeout of 200 ms, a `SET` that was saved late in an outage got its `OK` after 276 ms. P8 allows no such delay.

**Cause.** [A write's reply waits](pooled-client-missed-its-own-write.md) up to 100 ms for the invalidations of the gateway's other connections. That wait knew nothing of deadlines, and also held back the errors of earlier commands.

**Fix.** It ends when the connection's oldest command is due.

**Test.** `TestAReplyWaitsForInvalidationsOnlyUntilItIsDue`.

**Cost.** A write that has taken nearly its whole timeout may be answered before those invalidations are sent.
