# The checker misdated a transaction's part in a gap

**Found by** the simulator: `sweeps` seed 9300106 at 1114da39 broke `P10 serial`, with a cycle of one transaction and a gap.

**Cause.** The rule was wrong. A stream showed one part of the transaction at 20.272 s, and a disk stalled at 20.275 s. A lender's part, with the expiry of a due key, was saved in a gap that began after 20.665 s. The client was answered at 20.815 s. The rule dated all of a gap's changes from its start, and so put the transaction after itself. But a lender logs its part after the transaction has taken effect, and holds the keys until then. Outside gaps the rule allowed for that.

**Fix.** A gap's first change of a key dates from the sending of a transaction whose part may be that change. That is one which writes the key, had not been answered when the gap began, and has its part nowhere else. All other keys are dated as before.

**Test.** `TestAPartMayBeInALaterGap`. A transaction that reads a plain write of such a gap is still caught.

## A bundle's writes are parts too

`transactions` seed 8, forced into [an overloaded world](../rivals-and-faults.md#a-world-that-was-overloaded), had the same cycle. Its cluster had been upgraded from level 4, so the checker took an `MSET` for separate writes, but the gateway had bundled it. The home's stream showed it before the transaction that read it, and the lender logged the two in that order, the first in a gap.

Any call that may be in a bundle is now dated from its sending. The same test has that case, and the same write alone must still fail. A part with no mark, such as a `DEL`, is still dated from the gap, which could only raise a false alarm.
