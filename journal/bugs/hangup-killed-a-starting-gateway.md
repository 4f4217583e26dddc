# `SIGHUP` killed a gateway that was starting

**Found by** an independent tester of the clients and connectors (a model).

**How it showed.** A reload within about 10 ms of a crash made the supervisor exit. One that soon after `SIGUSR2` dropped the handover.

**Cause.** The supervisor passed the signal to a process that did not listen for it yet.

**Fix.** The supervisor holds a hangup back until the gateway says, through a pipe, that it listens.

At first a gateway started with the signal ignored. For that the supervisor had to ignore it too while it forked, and the next tester (a model) lost 19 of 40 reloads that way, beside a successor that failed. We then had the old gateway reload after every such failure.
A third tester (a model) lost 16 of 40 beside a successor that could not be executed. That tester also showed that the unasked reload gave the old gateway the very TLS settings at which its successor had failed, so that it could dial no node again.

**Tests.** `TestAHangupKillsNoGatewayThatIsStillStarting` and `TestAGatewayWhoseSuccessorFailsReloadsJustWhenAsked`.

**Cost.** A gateway of an earlier release says nothing, so it gets a hangup no sooner than 10 s after its start. A hangup that is sent past the supervisor, as to its whole group, can kill a gateway in its first milliseconds, like any program.
