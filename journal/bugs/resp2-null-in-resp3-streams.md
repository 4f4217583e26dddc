# RESP3 consumers were sent RESP2's null

**Found by** an independent tester of streams and sinks (a model).

**How it showed.** With three or more streams on a partition, a delete's value came as `$-1`, and redis-py dropped the connection.

**Cause.** Such streams copy one shared encoding, which is in RESP2.

**Fix.** A connection in RESP3 encodes for itself.

**Test.** `TestConsumersInRESP3ShareNoNullOfRESP2`.

**Cost.** Those consumers lose the saving. Not measured.
