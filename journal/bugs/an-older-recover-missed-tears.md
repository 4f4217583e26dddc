# v0.4.1's `recover` was accepted at level 5, and missed torn transactions

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** It named none or one of 64 transactions that it tore.

**Cause.** Nodes refused only a tool of level 3, whatever the cluster's level. v0.4.1 misreads a commit with shared loans.

**Fix.** They refuse a tool that does not know the cluster's level. This release's `recover`, `backup` and `archive` also refuse a later level by themselves.

**Test.** `TestOnlyAToolThatLooksForTornTransactionsMayRecover`.

**Cost.** None. [An archiver](an-archiver-outlasted-an-upgrade.md) does not say which level it knows.
