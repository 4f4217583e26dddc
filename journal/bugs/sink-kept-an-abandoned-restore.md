# A sink with its own positions went wrong between two clusters

**Found by** an independent tester of the core (a model).

**How it showed.** `baton follow --position-file` was killed just after it had printed a restore's change. The restore was given up for the original's folders. The next run had no rollback, so the sink kept that change and took the original's for a repeat.
Likewise a sink on the Go package that died just after a rollback skipped what it had undone, once a later backup was restored.

**Cause.** The stored position showed nothing of the cluster that had last fed the sink. A cluster with no loss never rolled back a position that it had. And only `baton follow` lowered a position before its rollback.

**Fix** (`changes/consumer.go`). One `Poll` before a rollback, or before the first event under another `loss`, the package gives the lower of the two positions, with a `loss` that no cluster has. Resuming from that rolls back anywhere. So does a position that names a loss which the cluster has not had. `baton follow` saves that position in place of one of its own making. Its text has no new part, and v0.4.0 takes it for one that has been told of no loss.

**Tests.** `TestASinkIsRolledBackWhenItsRestoreIsGivenUp`, `TestASinkThatDiesAfterARollbackSkipsNothingInALaterRestore`, `TestARunKilledOnARestoreIsRolledBackByTheOriginal`.

**Cost.** After a loss, each partition has one more empty event, and `baton follow` saves once more for each batch of those. A consumer that begins from `Start` on such a cluster has them too.
