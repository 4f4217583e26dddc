# `SIGHUP` killed a gateway that was starting

**Found by** an independent tester of the clients and connectors (a model).

**How it showed.** A reload within about 10 ms of a crash made the supervisor exit. One that soon after `SIGUSR2` dropped the handover.

**Cause.** The supervisor passed the signal to a process that did not listen for it yet.

**Fix.** A gateway starts with that signal ignored, until it listens. It reads its users and certificates afterwards, so it misses nothing.

**Test.** `TestAHangupKillsNoGatewayThatIsStillStarting`.

**Cost.** The supervisor ignores the signal too while it forks. If one falls just then, and that successor fails, the old gateway has not reloaded.
