# A reply waited past its timeout for the rest of its pipeline

**Found by** the simulator: `sweeps` seed 279 broke P8. A gateway gave up an `MGET` after its timeout of 200 ms, and wrote the error 58 ms later.

**Cause.** A reply waits 10 ms for the next of its pipeline, so that they share a write. Each answer began that wait anew. The crossings behind the `MGET` were answered one at a time, under 10 ms apart, so nothing was written until the last.

**Fix.** Once the oldest reply in the output is due, an answer no longer renews the wait. So it is written within 10 ms of then.

**Test.** `TestAReplyDoesNotOutwaitItsTimeoutForThoseBehindIt`. Without the fix its first reply takes 989 ms, with a timeout of 200 ms.

**Cost.** One comparison for each reply, and one more write for each timeout that such a pipeline lasts.
