# A transaction that was sent again lost its turn

**Found by** the simulator, whose clients rush the same keys: `P8 answered`, in about 1% of the seeds of `transactions`, `sweeps` and `queues`.

**How it showed.** A bundle had waited for a second through a crash and its refills. A handover then had it sent again, and it was refused 0.6 s later, while transactions that had begun long after it got through.
So it went with one that started late, behind its connection's others. No answer was wrong.

**Cause.** A transaction got its age when it came to its home. Each sending so went to the back of the line, with less time than anybody there.

**Fix.** From format level 5 on, `ONCE.ACROSS` says how much of its timeout a transaction has used, and the home makes it that much older. So the one whose time ends first goes first.

**What that broke.** Transactions that are stuck are handed back every 40 to 100 ms, and were then always the oldest. Each sending borrowed their healthy keys in vain, and others waited 2 s for those, in place of 0.06.
So one that has waited first asks the lender that has lately handed petitions back, and waits for its home's own keys before it borrows any. One that has met a long command or a full disk claims no age.

A node that has just started has no clock, and gave ages near 0. Less the wait, those wrapped round to the youngest of all, and starved. An age is now given once the home serves.

**Tests.** `TestATransactionThatAFaultHasHeldUpKeepsItsTurn` and `TestTransactionsKeepTheirTurnsThroughARestartOfAllNodes`, which got `UNAVAILABLE`, and `TestOldTransactionsThatAreStuckLeaveTheirOtherKeysAlone`, each of whose cases took 2 s without its rule.
