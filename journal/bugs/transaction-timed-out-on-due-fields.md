# A transaction across partitions timed out while fields expired

**Found by** an earlier tester (a model).

**How it showed.** `DEL` of a hash with two million due fields, in a `MULTI` across partitions, got `UNKNOWN` with no fault.

**Cause.** In one slot, the node tells the gateway that expiry is getting further, which renews the timeout. A home or a lender did not.

**Fix.** They hand the transaction back with the same words.

**Test.** `TestATransactionAcrossPartitionsOutwaitsDueFields`.

**Cost.** None that is known.
