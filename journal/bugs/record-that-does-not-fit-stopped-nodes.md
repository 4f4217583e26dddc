# A record that did not fit the keys stopped nodes, also at each start

**Found by** an independent tester of storage (a model), as the sequel of [a refill that undid writes](refill-undid-acknowledged-writes.md).

**Cause.** A copy panicked at a record that it could not apply, and its log kept the record.

**Fix.** The copy leaves out the rest of that record, applies the later ones, and serves nothing until it is refilled or `baton recover` accepts it. Cutting the log at the record was rejected, since that loses every later write.

**Tests.** `TestACopyThatCannotApplyARecordStartsAndIsRefilled`, `TestAForcedRecoveryAcceptsALogThatNoCopyCanApply`, and a row of `TestRecoveryPolicy`.

**Cost.** Such a copy takes no snapshot meanwhile, which holds back its node's trims. If its files are corrupt too, it counts only as an ordinary damaged copy.
