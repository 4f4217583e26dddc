# The HTTP sink sent two bodies under one `Idempotency-Key`

**Found by** an independent tester of clients and connectors (a model).

**How it showed.** A second process joined during a retry. The endpoint answered 422, as the draft standard says, and the first process exited.

**Cause.** A retry leaves out the lines of partitions that have been lost, and kept its key.

**Fix.** The key includes the number of lines, so another body has another key. An endpoint may then see the remaining lines twice, as it does after any restart, and drops them by sequence. Sending the old body would have put a deposed process's lines behind its successor's.

**Test.** `TestAnEndpointNeverGetsTwoBodiesUnderOneKey`.

**Cost.** None.
