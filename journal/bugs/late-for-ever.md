# A gateway refused a long pipeline long after an outage had ended

**Found by** an independent tester of the gateway (a model).

**How it showed.** One `GET` timed out in an outage. From then on, a client that kept its pipeline full got `UNAVAILABLE` at once for that partition, from a healthy cluster.

**Cause.** A queue that has timed out refuses the requests of a backlogged client until it gets an answer. A read that is given up on left the queue empty, so no answer could come.

**Fix.** Such a queue keeps a `PING` of its own in it. Letting one client's request through as the probe would still refuse those behind it for a round trip.

**Test.** `TestAnOutageThatHasEndedRefusesNoLongPipeline`.

**Cost.** One read for each partition that has timed out.
