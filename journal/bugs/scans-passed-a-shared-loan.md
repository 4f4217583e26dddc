# A scan could miss a transaction that had been seen

**Found by** the simulator: `sweeps` seed 3005165 at a17022a2 broke `P10 serial`. It was the only one of about 4,000 seeds of that family.

**How it showed.** A consumer had been given one part of a transaction. A `SCAN` that was sent 3 ms later missed the key that another part created.

**Cause.** A sweep waits for the loans that are open when it comes to a partition, and for no later ones. It took the newest that any key showed as its limit. But a shared key shows only its oldest loan, so the next one passed for a later one. `KEYS`, `DBSIZE` and `RANDOMKEY` wait in the same way. It needs format level 5, so no release has it.

**Fix.** The limit is the partition's newest open loan.

**Test.** `TestAScanFollowsAllOfAKeysSharedLoans` failed under all of 20 seeds before, and passes under 60.

**Cost.** A sweep may wait for one more round of returns.
