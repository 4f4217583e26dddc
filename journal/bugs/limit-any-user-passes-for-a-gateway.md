# Any user can pass for a gateway

**Found by** an independent tester of users and limits (a model).

**How it shows.** A user with only `read` reports itself as a gateway with an obstacle, and `baton upgrade --finish` refuses. Nothing said whose report it was. Such a user can also send `LISTEN.FROM` with an old place, and hears messages from before it connected, though only within its limits.

**Fix.** The node notes the user of each report, whatever that says. `baton upgrade` names it, so the operator can remove that user.

**Why it stays.** A gateway has no credentials of its own, and logs in as its clients. So a user can run a real one, and no node can tell that from the operator's. Passing over the reports of users without `admin` would let a finish cut off real gateways. Refusing old places would close their subscribers at every failover. A credential for gateways, or places that nodes sign, would shut out those of earlier releases.

**Test.** `TestAReportThatHoldsUpAnUpgradeNamesItsUser`. In `e2e/known/access`, `reader_stops_an_upgrade.py` and `reader_replays_past_messages.py` are expected to fail.

**Cost.** None.
