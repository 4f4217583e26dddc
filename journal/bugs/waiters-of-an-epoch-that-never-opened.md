# A blocked pop slept on in an epoch that never opened

**Found by** an independent reader of the role machine (a model). It was shown by a scripted test, and not on real processes.

**How it showed.** A pop blocked just after a role change, while the active was resuming. The active was then cut off. The pop kept its place there until the node's permit ended, though a successor might have elements.

**Cause.** Waiters were dismissed when the lease was lost, and no lease is lost before the epoch opens.

**Fix.** They are also dismissed when the active stops resuming.

**Test.** `TestAnActiveThatIsCutOffWhileItResumesDismissesItsWaiters`.

**Cost.** If the epoch is only late, they queue again, in their old order.
