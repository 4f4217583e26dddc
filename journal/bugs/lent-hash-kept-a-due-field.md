# A hash that had been lent kept a due field, and lost a write to it

**Found by** the fault runner, once in 1.2 million calls on 19 nodes. It needs no fault, and no release had it.

**How it showed.** `HSETEX KEEPTTL` was acknowledged 52 ms after its field's deadline. Its change set the field and removed it again, and no stream showed an expiry. With a borrower in a loop, 4 of 275 such writes were lost.

**Cause.** The sweep leaves a due key alone while it is on loan, by raising its bound by 20 ms. But a lookup used the same bound to skip the search for due fields. So from the loan's end until the sweep came back, they were shown, and a write kept their dead deadline. A key's own deadline is always looked at.

**Fix.** The store remembers until when its bounds may be too late, and lookups do not trust them before then. None of 272 such writes was lost.

**Test.** `TestAFieldThatFellDueOnLoanIsGoneAsSoonAsItsHashIsBack`.
