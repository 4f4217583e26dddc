# Any user can pass for a gateway

**Found by** an independent tester of users and limits (a model).

**How it showed.** A user with only `read` reported itself as a gateway with an obstacle, and `baton upgrade --finish` refused until that user was removed. A report with a real gateway's id could also hide that one. Such a user can send `LISTEN.FROM` with an old place too, and hears messages from before it connected, though only within its limits.

**Cause.** A gateway has no credentials of its own, and logs in as its clients. So a user can run a real one, and no node can tell that from the operator's. Yet each report had a veto.

**Fix.** The operator has the last word, as only the operator can tell. `baton upgrade` names each report's host and user, and `--finish --despite HOST` passes over it. Passing over all reports of users without `admin` would cut off real gateways. No report hides one that says something else of its program.

**Tests.** `TestAReportThatHoldsUpAnUpgradeNamesItsUser`, `TestAUsersReportNeitherHidesAGatewayNorOverrulesTheOperator`.

**Cost.** None.

The replay has [a page of its own](reader-heard-past-messages.md).
