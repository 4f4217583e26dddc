# One large write stopped a standby for good

**Found by** an independent tester of the standby (a model).

**Symptom.** After an `MSET` of nearly 32 MiB the mark stood still, even with a new shipper. A promotion 45 s later lost a sale.

**Cause.** The shipper sent all that a node had given it as one request: up to 256 KiB and one more record. That passed the limit of a request, as a record of the largest size does alone.

**Fix.** An append has about 256 KiB of records, or a single one. The end of a record that does not fit goes ahead of it, as `APPEND TAIL`. An append that has missed its tail is cut short, and so refused. Nodes of v0.5.0 lack that step, so they take all but records within 1 KiB of the limit.

**Test.** `TestAStandbyTakesTheLargestWrites`.

**Cost.** None.
