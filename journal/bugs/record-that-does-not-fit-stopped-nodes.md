# A record that did not fit the keys stopped nodes, also at each start

**Found by** an independent tester of storage (a model), as the sequel of [a refill that undid writes](refill-undid-acknowledged-writes.md).

**Cause.** A copy panicked at a record that it could not apply, and its log kept the record.

**Fix.** The copy leaves out the rest of that record, applies the later ones, and serves nothing until it is refilled or `baton recover` accepts it. Cutting the log at the record was rejected, since that loses every later write.

**Tests.** `TestACopyThatCannotApplyARecordStartsAndIsRefilled`, `TestAForcedRecoveryAcceptsALogThatNoCopyCanApply`, and two rows of `TestRecoveryPolicy`.
On real processes, 50838410 spoiled the folders of five nodes until three crashed. This build started on all five and served 250 of 256 partitions. After `baton recover` all served, also after another restart.

Two first attempts were wrong. A copy that heard of an epoch from its active before the map did not ask for its refill, so it now waits for the map. A set with no fit copy changed roles every two seconds, so the controller now leaves it alone.

**Cost.** Such a copy takes no snapshot meanwhile, which holds back its node's trims. If its files are corrupt too, it counts only as an ordinary damaged copy.
