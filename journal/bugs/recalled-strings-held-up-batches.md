# Consumers behind a bitmap stopped each other for good

**Found by** an independent tester of the core (a model).

**How it showed.** Three default consumers read a history of `SETBIT`s on a 1.2 MB bitmap, on a node with the least allowance. Two got empty batches for ever. Two consumers that paused behind any bitmap stopped every other at its next large value.

**Cause.** A connection claimed 2 MiB for the strings that it had recalled, in the pool of the batches. It kept that until it had caught up, also while it paused or waited for more of the same pool. The pool's rule against deadlock knows only of a waiter's one claim.

**Fix.** Those strings have a pool of their own, for which nobody waits, and take only their size. If it is full, a consumer keeps its strings for one batch, and works them out again for the next.

**Test.** `TestConsumersThatPauseBehindABitmapHoldUpNoOther`.

**Cost.** Up to a sixteenth more than the allowance, which is 4 to 32 MiB.
