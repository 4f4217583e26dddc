# After a restore, 256 role changes rolled a consumer back

**Found by** an independent tester of consumers (a model).

**How it showed.** A consumer with a position file and a quiet partition got a `rewound` rollback and a snapshot at each move after the 256th.

**Cause.** A position on a branch after the loss did not name the loss. Once the branch had left the 256 that `OPEN` gives, it passed for an abandoned one.

**Fix.** Every position names the last loss.

**Test.** `TestAPositionFromAfterALossOutlivesItsBranchInTheLog`.

**Cost.** Such a position is 22 bytes longer. One that an earlier release stored can still bring one needless rollback.
