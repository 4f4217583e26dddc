# One read of 300 MB got a live node failed over

**Found by** an independent tester of the guards (a model).

**How it showed.** After `LRANGE big 0 -1` on an idle cluster, peers heard nothing from the active for 300 ms, in 3 of 6 readings.

**Cause.** The reply grew by plain appends, each of which may copy all of it. The runtime cannot interrupt a copy, so a collection that began during one stopped every thread, the heartbeats' included.
Records and input buffers already avoided that. Once half of the reply was sent, the worker also moved the rest down in one step.

**Fix.** A reply grows and is copied in steps, through `host.GrowLong`, and always keeps room for the short items between its strings. Unsent output is not moved while there is over 8 MiB of it.

**Test.** `TestALongReplyIsGrownBeforeAnAppendWouldCopyIt`. On real processes, none of 14 readings was followed by a failover, and another partition's reads waited at most 20 ms.

**What remains.** For a gateway the worker copies the reply once more, into the link's output. Its other clients waited 130 to 260 ms for that, on a busy machine.

**Cost,** not measured: one more comparison for each string of a reply.
