# `recover` tore a transaction without `--accept-torn`

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A lender's active crashed with a return that only it had logged, and the other copies were lost later. `recover` named no tear, and balances of 90 and 10 became 90 and 0.

**Cause.** The check read the kept log whole, so the loan looked returned. The recovery then cut that return off.

**Fix.** The controller tells the tool where each kept copy will be cut, and the copy describes its log as of there. The check and the cut share that rule.

**Test.** `TestARecoveryNamesATransactionThatItsCutTears`.

**Cost.** One optional field in a reply, which v0.5.0 ignores, and one optional argument. If the kept copy's node still runs v0.5.0, a recovery with a cut needs `--accept-torn`. A controller of v0.5.0 still has the fault.
