# A commit that stored nothing was answered `OK`

**Found by** a reading of the journal (by a model).

**How it showed.** A name was owed a snapshot, and committed a position from before it. The next claim showed no trace of that.

**Cause.** The commit was rightly ignored, but not refused.

**Fix.** It gets `NOPOSITION`, which the Go package already passed over.

**Test.** `TestResetOutlivesTheOwnerAndTheActive`.

**Cost.** None.
