# A long command left a transaction in doubt

**Found by** a test that a second reader (a model) asked for.

**How it showed.** With no fault, a command of 3 s began at a lender just after a loan. The transaction committed, and got `UNKNOWN`.

**Cause.** Only a script first let its partition's young loans end. Any other long command kept their returns waiting, and cannot be cancelled.

**Fix.** Every long command now does so, unless it is itself part of a transaction across partitions.

**Test.** `TestALongCommandThatCannotBeCancelledLeavesNoTransactionInDoubt`.

**Cost.** Such a command waits for those loans: about two syncs, and at most 0.5 s. A loan that is older than that, and then commits, still waits for the command.
