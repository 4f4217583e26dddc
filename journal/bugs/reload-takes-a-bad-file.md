# A reload took a file with which the node could not start

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A settings file had a new `memory-limit` and a zone with a space in it. `SIGHUP` logged "reloaded", and the next start failed.

**Cause.** A reload ran only some of the checks of a start.

**Fix.** Both call one function. A gateway's reload also runs its start's checks.

That first fix still let four things pass, as a developer (a model) found by following a lead: a new `name`, a `listen` that other machines can reach with no password,
two ports on one address, and a gateway's certificate that cannot be read. A node's reload now makes the whole plan of a start. It binds no port, so it does not find one that another program has.

**Tests.** `TestAReloadRefusesSettingsThatTheNodeCouldNotStartWith`, `TestAGatewaysReloadRefusesSettingsThatItCouldNotStartWith`.

**Cost.** A reload looks up the name in `listen`, if it is one.
