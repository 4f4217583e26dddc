# A loan waited behind its own expiries

**Found by** `TestATransactionAcrossPartitionsOutwaitsDueFields`, when an unrelated change added a sync a second.

**How it showed.** With syncs of 80 ms, a transaction that deleted a hash with 90 MB of due fields got `UNAVAILABLE`. It had changed nothing.

**Cause.** The gateway's time stands still while the lender logs expiries, and the lender logged them as fast as the journal took them: 16 MiB ahead of the disk. The loan then took 764 ms to be saved, and that time did count.
The gateway saw slow saves, and so took the transaction back after half its timeout, 40 ms too soon. Before, it had passed by as little.

**Fix.** Such a job waits while the journal is over 4 MiB behind, unless the disk has stalled. The disk stays as busy.

**Test.** That one, unchanged.
