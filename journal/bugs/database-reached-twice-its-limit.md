# A database could reach twice its memory limit

**Found by** a reading of the journal (by a model).

**How it showed.** If each write left a large collection to free, a database took writes until it held twice its limit.

**Cause.** While a store has garbage it cannot tell how much of its memory is live, and it was then allowed the limit once more. That allowance was meant for `FLUSHDB`.

**Fix.** Only a store that has been cleared gets it, and its live keys are then just the new ones. Any other may grow by a 16th.

**Test.** `TestALimitIsPassedByLittleThoughEveryWriteLeavesSomethingToFree`.

**Cost.** Writes that follow the deletion of a large key at the limit may get `OOM` until it has been freed.
