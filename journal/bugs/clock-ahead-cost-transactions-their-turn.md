# A transaction lost its turn if its home's clock was ahead

**Found by** the simulator: seed 17 of `sweeps`, rule `P8 answered`.

**How it showed.** With no fault, a read across partitions waited 0.32 s, while three transactions that began after it got their turns. A split of 1.35 s followed, and its answer came 1 ms too late.

**Cause.** Transactions take turns by age, which came from their homes' clocks. One node's had drifted 170 ms behind, so its transactions passed all that others had begun in the last 170 ms.

**Fix.** A node that hears of an age in its future moves its own ages up to that, by at most 1 s. The lead then fades. No message changes.

**Test.** `TestATransactionGetsItsTurnThoughItsHomesClockIsAhead`. Without the fix, three clients began 65 transactions while one waited.

**Again.** `transactions` seed 30004, at 60a3f141, paused two nodes with their clocks stopped. Long afterwards their ages were still 1.6 s behind, lead included, and the others' transactions were refused with no fault at all.
The lead may now be a minute (`TestATransactionGetsItsTurnThoughItsHomesClockIsSecondsAhead`). A node that lends nothing hears no ages, so it can still pass the others.

**Cost.** A reading of the clock for each petition and stake.

**What is left.** The seed passes now, but it draws another fault in place of the split, so that shows nothing. Its second failure was a write that had waited 0.18 s, nearly all in a fair line.
Such a wait counts against the timeout, so a cut of nearly 1.4 s can still give a contending transaction `UNAVAILABLE`, and another seed may show that.
The partition served 87 ms after that cut, and the gateway, which pauses up to 64 ms between tries, took the write back 34 ms later without having sent it again.
