# An `idle-timeout` that came by a reload closed no connection that was already silent

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A node was at `max-connections` with leaked connections. The setting was added and reloaded, as the manual advises, and all 50 were still open 75 s later.

**Cause.** A session works out its deadline only when it runs, and a silent one never does.

**Fix.** A reload runs each session once.

**Test.** `TestANewIdleTimeoutClosesConnectionsThatAreAlreadySilent`.

**Cost.** None.
