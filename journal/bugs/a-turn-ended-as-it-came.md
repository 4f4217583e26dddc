# A transaction's turn ended as it came

**Found by** a second reader of [shared loans](../shared-loans.md), who swapped the two keys of a read in their test.

**How it showed.** `MGET hot2 hot1` waited until the load ended, 1.9 s and more, while `hot1`'s transactions shared a loan of `hot2`. No answer was wrong.

**Cause.** A transaction that had waited for its turn dropped its stakes before it began the attempt, and not after. At a lender that did no harm, since its petition came right behind.
But a read looks at its home's keys a round trip later, and by then they were lent again. It had been so since turns were built. Exclusive loans hid it, since a read that waits for one is called when it ends.

**Fix.** Stakes stand until a loan or a hold takes their place, or the attempt ends.

**Test.** `TestASharedKeyClosesForThoseWhoWait`, in which the read took 2.8 s without the fix.
