# A transaction was refused because its own expiries slowed the disks

**Found by** `TestATransactionAcrossPartitionsOutwaitsDueFields`, twice, after changes that only moved its schedule.

**How it showed.** A transaction that had to expire 90 MB of due fields at its lender got `UNAVAILABLE`, with no fault. No answer was wrong.

**Cause.** Each batch of expiries renewed its timeout. But they also filled the journals, so that saves took 700 ms, and the gateway then takes a transaction back with half of its time left. The last attempt needed about that long. One that had been taken back was never sent again.

**Fix.** One that is taken back after it has expired fields gets a new timeout, and is sent again. That happens once for each sign of progress, so it ends.

**Test.** The same, which failed without this once transactions shared one turn in a round.

**Also tried.** 5546aec6 had the lender wait while its journal was over 4 MiB behind, so that the loan did not stand behind 16 MiB of expiries. That alone passed the test too, but only by widening the margin, so it was undone.
