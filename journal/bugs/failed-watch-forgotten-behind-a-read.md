# A failed `WATCH` was forgotten though a read behind it had succeeded

**Found by** an independent tester (a model).

**How it showed.** With one node out of reach, a pipelined `WATCH a b` and `GET a` gave `UNAVAILABLE` and a value. The next `EXEC` ran unwatched, and overwrote another client's write.

**Cause.** A read marks only the watches that have failed by the time of its answer, and another partition answered long before the `WATCH` timed out. A value from a command that may write, such as `EVAL`, marked none at all.

**Fix.** Reads now [start only once the `WATCH` is answered](read-passed-its-watch.md). Every command on keys that succeeds counts as a read.

**Test.** `TestAValueFromAnotherPartitionKeepsAFailedWatch`.

**Cost.** A write that is pipelined behind a failed `WATCH` also makes the next `EXEC` null.
