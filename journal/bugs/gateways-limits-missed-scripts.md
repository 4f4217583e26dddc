# A gateway's limits did not hold for scripts and sweeps

**Found by** an independent tester of users and limits (a model).

**How it showed.** The nodes had no passwords, and the gateway had `default read … prefix=cart:`. `GET card:1` was refused, but `KEYS *` listed that key, and scripts read and overwrote it.

**Cause.** Only a node sees which keys a script or a sweep reaches, and it went by its own users. Any user that was narrower at the gateway was affected, as in the middle of a reload. `CHANGES.CONSUME` left its prefixes to the nodes too.

**Fix.** Each link sends the gateway's grant with `BATON CONFINE`, before its first request and after each reload. The node allows only what both do. `CHANGES.CONSUME` checks its prefixes and databases at the gateway.

Refusing a link whose node grants more would have been less code, but would stop a user whenever nodes and gateways are reloaded at different moments.

**Test.** `TestAGatewaysLimitsHoldWhereTheNodesGrantMore`, `TestAGrantWithinAnotherAllowsJustWhatBothDo`.

**Cost.** One more command for each link, sent along with others. A node of v0.4.0 or earlier cannot confine a link, so the fix holds once the nodes run this release.
