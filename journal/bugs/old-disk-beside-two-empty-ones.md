# An old disk beside two empty ones resumed by itself

**Found by** an independent tester of consumers (a model). Saved writes were gone, and no consumer was told to roll back.

**Cause.** Once the whole set had answered, one sound copy was enough, however many disks were known to be bad.

**Fix.** One sound copy is enough only beside one bad disk. Otherwise the partition waits for `baton recover`.

**Test.** "a disk beside two empty ones may be old" in `TestRecoveryPolicy`, which used to expect the recovery.

**Cost.** Losing two of three disks while the third node restarts needs an operator, even if that disk is current.
