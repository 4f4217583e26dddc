# One large command stopped a gateway's consumer for good

**Found by** an independent tester of streams and sinks (a model).

**How it showed.** An `LREM` of 2.25 million elements made a batch of 590 MB. The gateway closed the client for holding too much, at every retry, and reached 5.5 GB.

**Cause.** A batch never ended inside a transaction.

**Fix.** It does at 8 MiB. A position is acknowledged only at a transaction's end.

**Test.** `TestAHugeTransactionComesInPartsAndIsCommittedWhole`.

**Cost.** A client that needs such a transaction whole must gather lines up to `last`. The gateway still holds its changes, though not its lines: 309 MiB at the peak for 450,000, where it took 1.0 GB.
