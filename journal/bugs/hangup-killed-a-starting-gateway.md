# `SIGHUP` killed a gateway that was starting

**Found by** an independent tester of the clients and connectors (a model).

**How it showed.** A reload within about 10 ms of a crash made the supervisor exit. One that soon after `SIGUSR2` dropped the handover.

**Cause.** The supervisor passed the signal to a process that did not listen for it yet.

**Fix.** A gateway starts with that signal ignored, until it listens. It reads its users and certificates afterwards, so it misses nothing. The supervisor ignores the signal too while it forks, and the next tester (a model) lost 19 of 40 reloads that way, beside a successor that failed. So the old gateway then reloads. A third (a model) lost 16 of 40 beside a successor that could not be executed, whose path lacked that reload.

**Test.** `TestAHangupKillsNoGatewayThatIsStillStarting`, `TestAGatewayReloadsIfItsSuccessorFails`, `TestAGatewayReloadsIfItsSuccessorCannotRun`.

**Cost.** A failed handover reloads the users unasked.
